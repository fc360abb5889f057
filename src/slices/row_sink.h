#pragma once

#include <span>
#include <string_view>

#include "slices/packed_key.h"
#include "storage/rows.h"

namespace hivegraph::slices {

using storage::KeyOrder;
using storage::RowFamily;

// Receives the rows of a scan, in its order. The arguments are valid during the call. A packable
// row can arrive through either method.
class RowSink {
 public:
  virtual ~RowSink() = default;

  // Returns false to end the scan after this row.
  virtual bool add_row(std::string_view key, std::string_view value) = 0;

  // Receives rows with one prefix and empty values. Returns false to end the scan.
  virtual bool add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) {
    for (const PackedSuffix& suffix : suffixes) {
      if (!add_row(PackedKeyBytes(prefix, suffix).view(), {})) return false;
    }
    return true;
  }

  // An upper bound of the rows that this sink still accepts, which limits decoding and read-ahead.
  // No batch exceeds it. It must be positive until the sink has ended the scan.
  virtual size_t get_remaining_row_count() const { return SIZE_MAX; }
};

}  // namespace hivegraph::slices
