// Scans the followers of an account in parallel, and prints those that are on a block list.
// Usage: moderation_scan HOST:PORT ACCOUNT_ID [SINCE_MS] < blocked_ids.txt
// White space separates the IDs, and '#' starts a comment.
#include <hivegraph/graph.h>

#include <charconv>
#include <cstdio>
#include <future>
#include <iostream>
#include <sstream>
#include <stdexcept>
#include <string>
#include <unordered_set>

namespace {

namespace client = hivegraph::client;

constexpr uint32_t thread_count = 8;

struct Scan {
  client::ClientOptions connection;
  uint64_t account_id = 0;
  uint64_t since_ms = 0;
  std::unordered_set<uint64_t> blocked_ids;
};

uint64_t parse_number(const std::string& name, const std::string& text) {
  uint64_t number = 0;
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, number);
  if (result.ec == std::errc() && result.ptr == end) return number;
  throw std::invalid_argument(name + " must be an unsigned 64-bit integer, got '" + text + "'");
}

std::unordered_set<uint64_t> read_blocked_ids() {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  std::unordered_set<uint64_t> ids;
  std::string line;
  for (uint64_t line_number = 1; std::getline(std::cin, line); ++line_number) {
    if (line.starts_with(byte_order_mark)) line.erase(0, byte_order_mark.size());
    std::istringstream words(line.substr(0, line.find('#')));
    for (std::string word; words >> word;) {
      ids.insert(parse_number("the ID in line " + std::to_string(line_number), word));
    }
  }
  if (std::ferror(stdin) != 0) throw std::runtime_error("cannot read the block list");
  return ids;
}

// Each thread has its own connection, and scans the interval of one cursor.
std::vector<uint64_t> find_blocked_followers(const Scan& scan, const std::string& cursor) {
  client::Client connection(scan.connection);
  client::Graph follows(connection, "follow");
  client::PageOptions options{.limit = 10'000, .cursor = cursor};
  std::vector<uint64_t> matches;
  while (true) {
    const client::Page page = follows.read_page(client::Direction::In, scan.account_id, options);
    for (const client::Link& link : page.links) {
      if (scan.blocked_ids.contains(link.neighbor)) matches.push_back(link.neighbor);
    }
    if (page.is_last()) return matches;
    options.cursor = page.next_cursor;
  }
}

void print_blocked_followers(const Scan& scan) {
  client::Client connection(scan.connection);
  client::Graph follows(connection, "follow");
  std::vector<std::future<std::vector<uint64_t>>> results;
  for (const std::string& cursor : follows.get_scan_cursors(
           client::Direction::In, scan.account_id, thread_count, {.since_ms = scan.since_ms})) {
    results.push_back(
        std::async(std::launch::async, find_blocked_followers, std::cref(scan), cursor));
  }
  for (auto& result : results) {
    for (const uint64_t follower_id : result.get()) std::cout << follower_id << '\n';
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3 && argument_count != 4) {
    std::cerr << "usage: moderation_scan HOST:PORT ACCOUNT_ID [SINCE_MS] < blocked_ids.txt\n";
    return 2;
  }
  try {
    // With GCC 12, an exception inside a nested aggregate initializer crashes the program.
    Scan scan;
    scan.connection.addresses = {arguments[1]};
    scan.account_id = parse_number("ACCOUNT_ID", arguments[2]);
    if (argument_count == 4) scan.since_ms = parse_number("SINCE_MS", arguments[3]);
    scan.blocked_ids = read_blocked_ids();
    print_blocked_followers(scan);
    if (!std::cout.flush()) throw std::runtime_error("cannot write standard output");
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
