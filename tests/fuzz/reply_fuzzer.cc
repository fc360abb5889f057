// The client's parser of RESP2 and RESP3 replies.
#include "base/status.h"
#include "client/resp.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  using namespace hivegraph::client;
  const std::string_view input(data, size_bytes);
  ReplyFramer framer;
  size_t expected_size = 0;
  if (framer.find_reply(input, expected_size) != ParseResult::Complete) return 0;

  size_t actual_size = 0;
  HIVEGRAPH_CHECK(framer.find_reply(input.substr(0, expected_size / 2), actual_size) ==
                          ParseResult::Incomplete &&
                      framer.find_reply(input, actual_size) == ParseResult::Complete &&
                      actual_size == expected_size,
                  "a reply of {} bytes is framed differently if it arrives in two parts",
                  expected_size);
  try {
    decode_reply(input.substr(0, expected_size));
  } catch (const Error& error) {
    HIVEGRAPH_CHECK(error.get_code() == ErrorCode::Protocol, "unexpected error: {}", error.what());
  }
  return 0;
}
