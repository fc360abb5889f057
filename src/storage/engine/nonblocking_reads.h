// RocksDB reads the blocks of a MultiGet one after another, and sleeping for each costs several
// times the CPU of one sleep for all. A first attempt that does not wait starts all of the reads.
#pragma once

#include <rocksdb/env.h>

#include <memory>

namespace hivegraph::storage {

enum class ReadMode : uint8_t { Blocking, Nonblocking };

// Sets the mode of the calling thread's table reads for its lifetime. Scopes can be nested.
class ReadScope {
 public:
  explicit ReadScope(ReadMode mode);
  ReadScope(const ReadScope&) = delete;
  ~ReadScope();

  // Why nonblocking reads have failed. If either is set, all results must be discarded.
  bool has_pending_read = false;  // The kernel is bringing the block into the page cache.
  bool has_large_read = false;    // It was refused, which bounds the memory of one attempt.

 private:
  ReadScope* previous_scope_;
};

// Returns the default environment, with table files that obey ReadScope.
std::unique_ptr<rocksdb::Env> create_nonblocking_environment();

}  // namespace hivegraph::storage
