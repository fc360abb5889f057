#include "storage/cache/cache_entry.h"

#include <new>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::storage {

void CacheEntryDeleter::operator()(CacheEntry* entry) const {
  // The size saves jemalloc a lookup of its metadata.
  ::operator delete(entry, entry->get_allocation_size());
}

CacheEntryPointer allocate_cache_entry(std::string_view key, size_t value_size,
                                       CacheGeneration generation) {
  HIVEGRAPH_CHECK(key.size() <= UINT16_MAX && value_size <= UINT32_MAX,
                  "cannot cache a key of {} bytes with a value of {} bytes", key.size(),
                  value_size);
  void* memory = ::operator new(CacheEntry::get_allocation_size(key.size(), value_size));
  store_bytes(static_cast<char*>(memory) + sizeof(CacheEntry), key);
  return CacheEntryPointer(new (memory)
                               CacheEntry{.key_size = key.size(),
                                          .generation = generation,
                                          .value_size = static_cast<uint32_t>(value_size)});
}

}  // namespace hivegraph::storage
