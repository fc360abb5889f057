#include "runtime/file_window.h"

#include <boost/align/align_up.hpp>

#include "runtime/file_system.h"

namespace hivegraph {

void FileWindow::Deleter::operator()(char* bytes) const {
  ::operator delete(bytes, std::align_val_t{File::alignment_bytes});
}

std::span<char> FileWindow::prepare_read(uint64_t offset, size_t size_bytes) {
  offset_ = offset - (offset % File::alignment_bytes);
  size_bytes_ = 0;
  const size_t aligned_bytes =
      boost::alignment::align_up(offset + size_bytes - offset_, File::alignment_bytes);
  if (aligned_bytes > capacity_bytes_) {
    bytes_.reset();
    bytes_.reset(
        static_cast<char*>(::operator new(aligned_bytes, std::align_val_t{File::alignment_bytes})));
    capacity_bytes_ = aligned_bytes;
  }
  return {bytes_.get(), aligned_bytes};
}

}  // namespace hivegraph
