#include "bulk/type_enumerator.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "bulk/scanner.h"

namespace hivegraph::bulk {
namespace {

// With no more types, the additional enumeration would save little.
constexpr size_t max_separate_type_count = 3;

// Release 0.1 does not, and is backed up before an upgrade.
bool supports_list_pages(client::Client& client, bool with_hidden = false) {
  try {
    read_list_page(client, client::Direction::Out, "0", {}, with_hidden);
    return true;
  } catch (const client::Error& error) {
    if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
    return false;
  }
}

absl::Status visit_list_pages(ClientPool& pool, client::Direction direction, bool with_hidden,
                              const std::function<void(const ListPage&)>& visit_page) {
  return visit_partitions(pool, [&](client::Client& client, size_t, Partition partition) {
    std::string cursor = "0";
    do {
      const ListPage page = read_list_page(client, direction, cursor, partition, with_hidden);
      visit_page(page);
      cursor = page.next_cursor;
    } while (cursor != "0" && !pool.is_cancelled());
    return cursor == "0" ? absl::OkStatus() : absl::CancelledError();
  });
}

}  // namespace

absl::StatusOr<VerticesByType> enumerate_small_types(ClientPool& pool, size_t type_count,
                                                     client::Direction direction,
                                                     size_t max_vertex_count) {
  if (type_count <= max_separate_type_count || !supports_list_pages(pool.get_control_client())) {
    return VerticesByType(type_count);
  }
  VerticesByType vertices_by_type(type_count, std::vector<uint64_t>());
  size_t vertex_count = 0;
  std::mutex mutex;
  const auto add_lists = [&](const ListPage& page) {
    const std::lock_guard lock(mutex);
    for (const auto& [type_index, vertex] : page.lists) {
      if (type_index >= type_count) continue;  // The type is newer than the caller's list.
      std::optional<std::vector<uint64_t>>& vertices = vertices_by_type[type_index];
      if (!vertices) continue;
      vertices->push_back(vertex);
      ++vertex_count;
    }
    const auto get_size = [](const auto& vertices) { return vertices ? vertices->size() : 0; };
    while (vertex_count > max_vertex_count) {
      vertex_count -=
          get_size(std::exchange(*std::ranges::max_element(vertices_by_type, {}, get_size), {}));
    }
  };
  RETURN_IF_ERROR(visit_list_pages(pool, direction, /*with_hidden=*/false, add_lists));
  for (std::optional<std::vector<uint64_t>>& vertices : vertices_by_type) {
    if (vertices) std::ranges::sort(*vertices, {}, mix_bits);
  }
  return vertices_by_type;
}

absl::StatusOr<uint64_t> count_lists_of_other_types(ClientPool& pool, size_t type_count) {
  if (!supports_list_pages(pool.get_control_client(), /*with_hidden=*/true)) return 0;
  std::atomic<uint64_t> list_count = 0;
  const auto count_lists = [&](const ListPage& page) {
    list_count += std::ranges::count_if(page.lists,
                                        [&](const auto& list) { return list.first >= type_count; });
  };
  for (const auto direction : {client::Direction::Out, client::Direction::In}) {
    RETURN_IF_ERROR(visit_list_pages(pool, direction, /*with_hidden=*/true, count_lists));
  }
  return list_count.load();
}

}  // namespace hivegraph::bulk
