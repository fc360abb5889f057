#include "client/resp.h"

#include <gtest/gtest.h>

namespace hivegraph::client {
namespace {

ParseResult frame_reply(std::string_view input) {
  size_t reply_size = 0;
  return ReplyFramer().find_reply(input, reply_size);
}

TEST(RespTest, EncodesBinaryArguments) {
  std::string output;
  append_command(std::vector<std::string>{"KV.PUT", "", "a\r\nb"}, output);
  EXPECT_EQ(output, "*3\r\n$6\r\nKV.PUT\r\n$0\r\n\r\n$4\r\na\r\nb\r\n");
}

TEST(RespTest, FramesReplyThatArrivesOneByteAtATime) {
  const std::string reply = "*2\r\n$1\r\n0\r\n*3\r\n$20\r\n18446744073709551615\r\n$-1\r\n:-7\r\n";
  const std::string input = reply + "+OK\r\n";
  ReplyFramer framer;
  size_t reply_size = 0;
  for (size_t size = 0; size < reply.size(); ++size) {
    ASSERT_EQ(framer.find_reply(input.substr(0, size), reply_size), ParseResult::Incomplete)
        << size;
  }
  ASSERT_EQ(framer.find_reply(input, reply_size), ParseResult::Complete);
  EXPECT_EQ(reply_size, reply.size());
  ASSERT_EQ(framer.find_reply(input.substr(reply.size()), reply_size), ParseResult::Complete);
  EXPECT_EQ(reply_size, 5);

  const Reply elements = decode_reply(reply).get_element(1);
  EXPECT_EQ(elements.get_element(0).get_unsigned(), UINT64_MAX);
  EXPECT_EQ(elements.get_element(1).type, ReplyType::Null);
  EXPECT_EQ(elements.get_element(2).get_integer(), -7);
}

TEST(RespTest, DecodesResp3MapAsAlternatingKeysAndValues) {
  const Reply reply = decode_reply("%2\r\n+proto\r\n:3\r\n+name\r\n_\r\n");
  ASSERT_EQ(reply.get_array().size(), 4);
  EXPECT_EQ(reply.get_element(2).get_string(), "name");
  EXPECT_EQ(reply.get_element(3).type, ReplyType::Null);
}

TEST(RespTest, RejectsMalformedReplies) {
  for (const char* input : {"HTTP/1.1 400\r\n", "$-2\r\n", "$x\r\n", ":\r\n", "$1\r\nab\r\n",
                            "$10\r\n0123456789ab", "*99999999999\r\n"}) {
    EXPECT_EQ(frame_reply(input), ParseResult::Malformed) << input;
  }
}

TEST(RespTest, RejectsDeepNesting) {
  std::string input;
  for (int depth = 0; depth < 100'000; ++depth) input += "*1\r\n";
  EXPECT_THROW(decode_reply(input + ":1\r\n"), Error);
}

TEST(RespTest, AccessorsRejectOtherShapes) {
  EXPECT_THROW(decode_reply(":-1\r\n").get_unsigned(), Error);
  EXPECT_THROW(decode_reply("+12x\r\n").get_unsigned(), Error);
  EXPECT_THROW(decode_reply("*0\r\n").get_element(0), Error);
}

}  // namespace
}  // namespace hivegraph::client
