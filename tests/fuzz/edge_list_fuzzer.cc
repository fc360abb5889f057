// The files of `import`: format detection, rows, IDs, times and properties.
#include <sys/mman.h>

#include <fstream>

#include "bulk/edge_list/edge_list_reader.h"

namespace {

// Copies the properties, so that AddressSanitizer checks their bytes.
class CopyingHandler final : public hivegraph::bulk::EdgeListHandler {
 public:
  void handle_layout(const std::string& /*description*/) override {}
  void handle_invalid_row(const std::string& /*message*/) override {}

  absl::Status handle_edge(const hivegraph::bulk::EdgeRecord& record) override {
    properties_ = record.properties;
    return absl::OkStatus();
  }

 private:
  std::string properties_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  static const std::string path = fmt::format("/proc/self/fd/{}", memfd_create("edges", 0));
  std::ofstream(path, std::ios::binary) << std::string_view(data, size_bytes);
  CopyingHandler handler;
  const absl::Status status =
      hivegraph::bulk::read_edge_lists({path}, {.edge_type = "follow"}, handler);
  HIVEGRAPH_CHECK(status.ok() || status.message().find(path) != std::string::npos,
                  "the error does not name the file: {}", status.ToString());
  return 0;
}
