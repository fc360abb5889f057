#include "storage/pages/page_manifest.h"

#include <absl/container/flat_hash_map.h>

#include "base/codec.h"
#include "storage/repeated_read.h"

namespace hivegraph::storage {
namespace {

absl::StatusOr<PageManifest> read_records(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content, file_system.read_file(path));
  ByteReader input(content);
  if (const auto checksum = input.read_value<uint64_t>();
      checksum != hash_bytes(input.get_remaining())) {
    return absl::DataLossError(fmt::format("{} has a wrong checksum", path));
  }
  ASSIGN_OR_RETURN(PageManifest manifest, decode<PageManifest>(input.get_remaining()));
  if (manifest.format_version == page_format_version) return manifest;
  return absl::FailedPreconditionError(
      fmt::format("{} has the unknown format version {}", path, manifest.format_version));
}

}  // namespace

absl::Status write_page_manifest(FileSystem& file_system, const std::string& path,
                                 const SliceMap& slices) {
  PageManifest manifest{.commit_count = slices.get_commit_count()};
  absl::flat_hash_map<const Run*, uint32_t> run_indexes;
  for (const SlicePointer& slice : slices.get_slices()) {
    SliceRecord& record = manifest.slices.emplace_back(slice->range.start);
    for (const RunPointer& run : slice->runs) {
      const auto [entry, is_new] = run_indexes.try_emplace(run.get(), manifest.runs.size());
      if (is_new) manifest.runs.push_back(run->get_record());
      record.run_indexes.push_back(entry->second);
    }
  }
  const std::string payload = encode(manifest);
  return file_system.write_file(path, std::string(view_bytes(hash_bytes(payload))) + payload);
}

absl::StatusOr<SliceMap> read_page_manifest(FileSystem& file_system, const std::string& path,
                                            ExtentFile& file) {
  ASSIGN_OR_RETURN(const PageManifest manifest,
                   repeat_on_data_loss([&] { return read_records(file_system, path); }));
  std::vector<RunPointer> runs;
  std::vector<Extent> extents;
  for (const RunRecord& record : manifest.runs) {
    ASSIGN_OR_RETURN(runs.emplace_back(), open_run(file, record));
    std::ranges::copy(runs.back()->get_index().extents, std::back_inserter(extents));
  }
  file.set_used_extents(std::move(extents));
  std::vector<SlicePointer> slices(manifest.slices.size());
  std::string end_key(SliceMap::end_key);
  for (size_t index = slices.size(); index-- > 0;) {
    const SliceRecord& record = manifest.slices[index];
    const auto slice = std::make_shared<Slice>(
        KeyRange{record.start_key, std::exchange(end_key, record.start_key)});
    for (const uint32_t run_index : record.run_indexes) slice->runs.push_back(runs.at(run_index));
    slices[index] = slice;
  }
  return SliceMap(std::move(slices), manifest.commit_count);
}

}  // namespace hivegraph::storage
