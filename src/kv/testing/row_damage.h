// Damages the stored rows of exact key ranges, however few rows their pages have.
#pragma once

#include <gtest/gtest.h>

#include "slices/image_editor.h"
#include "slices/manifest.h"

namespace hivegraph::kv {

enum class DamageState : uint8_t {
  Latent,  // A read, a scrub or a recovery finds it.
  Known,   // The manifest marks the replicas as damaged.
};

// Gives the keys of `range` slices of their own, whose base fails its checksum, in each replica of
// the stopped store whose slices are in `slice_path`.
inline void damage_rows(FileSystem& file_system, const std::string& slice_path,
                        const KeyRange& range, DamageState state) {
  const auto share_file = [](const slices::StoredFile& file) {
    return std::make_shared<const slices::StoredFile>(file);
  };
  const std::vector<std::string> names = file_system.list_directory(slice_path).value();
  std::map<std::string, slices::Manifest> manifests;
  uint64_t file_id = 0;
  for (const std::string& name : names) {
    if (!name.starts_with("manifest-") || name.ends_with(".tmp")) continue;
    const std::string path = fmt::format("{}/{}", slice_path, name);
    manifests[path] =
        slices::decode_manifest(slices::read_mirrored_file(file_system, path).value(), share_file)
            .value();
    file_id = std::max(file_id, manifests[path].next_file_id);
  }
  const std::string content(slices::block_size_bytes, '?');
  ASSERT_EQ(file_system.write_file(fmt::format("{}/{:012}.base", slice_path, file_id), content),
            absl::OkStatus());
  const slices::FileExtent extent{share_file({file_id, slices::FileKind::Base, content.size()}),
                                  /*offset=*/0, /*size_bytes=*/16, /*checksum=*/0};
  size_t damaged_count = 0;
  for (auto& [path, manifest] : manifests) {
    manifest.next_file_id = file_id + 1;
    for (slices::ShardImage& image : manifest.shards) {
      if (!image.range.overlaps(range)) continue;
      slices::ImageEditor editor(image);
      for (const std::string& key : {range.start, range.end}) {
        if (key > image.range.start && key < image.range.end) {
          editor.append_image(editor.split_at(key));
        }
      }
      image = editor.create_image();
      for (std::vector<slices::SliceImage>& images : image.slices) {
        for (slices::SliceImage& slice : images) {
          if (slice.range.overlaps(range)) slice.page_table = extent;
        }
      }
      image.is_damaged |= state == DamageState::Known;
      ++damaged_count;
    }
    ASSERT_EQ(
        slices::write_mirrored_file(file_system, path, slices::encode_manifest(manifest)).status(),
        absl::OkStatus());
  }
  ASSERT_GT(damaged_count, 0);
}

}  // namespace hivegraph::kv
