#pragma once

#include <cstdio>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

struct z_stream_s;  // NOLINT(readability-identifier-naming): declared by zlib.

namespace hivegraph::bulk {

// Reads a file sequentially, and decompresses it if it is in gzip format. The path "-" is standard
// input. Not thread-safe.
class InputFile {
 public:
  // Compressed input that cannot be read twice is first copied to TMPDIR and verified.
  static absl::StatusOr<InputFile> open(const std::string& path);

  // The name to use in messages.
  const std::string& get_name() const { return name_; }

  // Returns the number of bytes read, which is less than the buffer's size only at the end. Every
  // byte of a compressed file must belong to a valid gzip member. A member's checksum is at its
  // end, so damaged content of a regular file can be returned before the error.
  absl::StatusOr<size_t> read(std::span<char> buffer);

  // Reads a compressed file to its end. Does nothing for an uncompressed one.
  absl::Status verify_checksums();

 private:
  struct Closer {
    void operator()(std::FILE* file) const;
    void operator()(z_stream_s* stream) const;
  };

  absl::StatusOr<size_t> read_raw_bytes(std::span<char> buffer);
  absl::Status fill_input_buffer();
  absl::Status switch_to_verified_copy();
  absl::StatusOr<size_t> decompress_bytes(std::span<char> buffer);

  std::string name_;
  std::unique_ptr<std::FILE, Closer> file_;
  std::unique_ptr<z_stream_s, Closer> stream_;  // Null if the file is not compressed.
  std::vector<char> input_buffer_;
  std::span<char> unread_input_;
  bool is_inside_member_ = false;
};

}  // namespace hivegraph::bulk
