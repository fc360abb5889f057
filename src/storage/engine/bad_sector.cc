#include "storage/engine/bad_sector.h"

#include <fcntl.h>

#include <filesystem>
#include <optional>
#include <thread>

#include "base/types.h"
#include "runtime/file_system.h"

namespace hivegraph::storage {
namespace {

namespace fs = std::filesystem;

// A disk that fails reads at random passes all rounds with a probability of at most 4^-10.
constexpr int round_count = 10;
constexpr Duration round_interval = 100ms;

struct PageLocation {
  fs::path path;
  uint64_t offset = 0;
};

bool is_readable(const PageLocation& page) {
  const auto file = DirectFile::open_path(page.path);
  if (!file.ok()) return false;
  // Without direct I/O, the page cache could answer for a failed disk.
  posix_fadvise((*file)->get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  FileWindow window;
  return (*file)->read_range(page.offset, 1, window).ok() && window.get_size() > 0;
}

// Uses another table only if that at `path` has no second page.
std::optional<PageLocation> find_readable_page(const fs::path& path) {
  std::error_code error;
  const uint64_t size_bytes = fs::file_size(path, error);
  if (error) return std::nullopt;
  if (size_bytes > File::alignment_bytes) {
    for (const uint64_t offset : {uint64_t{0}, size_bytes / 2, size_bytes - 1}) {
      if (is_readable({path, offset})) return PageLocation{path, offset};
    }
    return std::nullopt;
  }
  for (fs::directory_iterator entry(path.parent_path(), error); entry != end(entry);
       entry.increment(error)) {
    const fs::path& other = entry->path();
    if (other != path && other.extension() == path.extension() && is_readable({other})) {
      return PageLocation{other};
    }
  }
  return std::nullopt;
}

}  // namespace

bool has_bad_sector(const DirectFile& file, const std::string& path, uint64_t offset,
                    size_t size_bytes) {
  const std::optional<PageLocation> intact_page = find_readable_page(path);
  if (!intact_page) return false;
  FileWindow window;
  for (int round = 0; round < round_count; ++round) {
    std::this_thread::sleep_for(round_interval);
    if (!absl::IsUnavailable(file.read_range(offset, size_bytes, window)) ||
        !is_readable(*intact_page)) {
      return false;
    }
  }
  return true;
}

}  // namespace hivegraph::storage
