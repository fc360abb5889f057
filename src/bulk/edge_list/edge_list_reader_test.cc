#include "bulk/edge_list/edge_list_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "bulk/file.h"

namespace hivegraph::bulk {

void PrintTo(const TimedEdge& edge, std::ostream* stream) {
  *stream << edge.source << "->" << edge.target << " at " << edge.time_ms;
}

namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t sample_time_ms = 1'705'314'600'000;  // 2024-01-15T10:30:00Z

// Substitutes the row's number for {} in `pattern`.
std::string repeat_row(fmt::format_string<size_t> pattern, size_t row_count) {
  std::string text;
  for (size_t index = 0; index < row_count; ++index) text += fmt::format(pattern, index + 1);
  return text;
}

struct ReadResult : EdgeListHandler {
  void handle_layout(const std::string& /*description*/) override {}

  absl::Status handle_edge(const EdgeRecord& record) override {
    edges.push_back(record.edge);
    properties.emplace_back(record.properties);
    return absl::OkStatus();
  }

  void handle_invalid_row(const std::string& message) override { errors.push_back(message); }

  std::vector<TimedEdge> edges;
  std::vector<std::string> properties;
  std::vector<std::string> errors;  // Invalid rows, then the error that ended the file.
};

class EdgeListReaderTest : public testing::Test {
 protected:
  ~EdgeListReaderTest() override { std::filesystem::remove(path_); }

  ReadResult read_file(const EdgeListOptions& options = {}) const {
    ReadResult result = read_with_threads(options, 1);
    const ReadResult parallel_result = read_with_threads(options, 3);
    EXPECT_TRUE(parallel_result.edges == result.edges);
    EXPECT_TRUE(parallel_result.properties == result.properties);
    EXPECT_TRUE(parallel_result.errors == result.errors);
    return result;
  }

  ReadResult read_with_threads(EdgeListOptions options, size_t thread_count) const {
    ReadResult result;
    options.edge_type = "follow";
    options.thread_count = thread_count;
    const absl::Status status = read_edge_lists({path_}, options, result);
    if (!status.ok()) result.errors.emplace_back(status.message());
    return result;
  }

  ReadResult read_text(const std::string& text, const EdgeListOptions& options = {}) const {
    std::filesystem::remove(path_);  // Truncation would force the old content to disk.
    std::ofstream(path_, std::ios::binary) << text;
    return read_file(options);
  }

  std::vector<TimedEdge> read_edges(const std::string& text,
                                    const EdgeListOptions& options = {}) const {
    ReadResult result = read_text(text, options);
    EXPECT_THAT(result.errors, IsEmpty()) << text;
    return result.edges;
  }

  const std::string path_ = fmt::format("{}edges-{}.gz", testing::TempDir(), getpid());
};

TEST_F(EdgeListReaderTest, ReadsLayoutsWithoutTimes) {
  for (const char* text : {
           "1,2\n3,4",
           "1;2;\r\n;;\r\n3;4;\r\n",
           "1\t2\r\r\n3\t4",
           "1 2\r3 4\r",
           "  1   2\n3\t4\n",
           "1, 2\n3, 4\n",
           "1.0,2.0\n3.0,4.0\n",
           "1 2 0.5\n3 4 7\n",
           "\xEF\xBB\xBF\"Target\",\"Source\"\n\"2\",\"1\"\n\"4\",\"3\"\n",
           "# Nodes: 4 Edges: 2\n# FromNodeId\tToNodeId\n1\t2\n3\t4\n",
           "# dst,src\n2,1\n4,3\n",
           "# dst src\n# Unsorted rows\n2 1\n4 3\n",
           "# Directed graph\n# Nodes: 4\n1 2\n3 4\n",
           "%%MatrixMarket matrix coordinate pattern general\n4 4 2\n1 2\n3 4\n",
           ":END_ID(Person)|:START_ID(Forum)|:TYPE\n2|1|FOLLOWS\n4|3|FOLLOWS\n",
           "Followers, all regions\nGenerated;2024-01-15\n\nfrom;to\n1;2\n3;4\n",
           "Export\nu,v\n1,2\n3,4\n",
           ",a,b\n0,1,2\n1,3,4\n",
           "id,user_id,follower_id\n9,2,1\n8,4,3\n",
           "user_id,post_id,title\n1,2,a\n3,4,b\n",
           "follower,following\n1,2\n3,4\n",
           "user_id,following_id\n1,2\n3,4\n",
           ":DST_VID(int),:SRC_VID(int),:RANK\n2,1,0\n4,3,0\n",
           "user_id,friend_id\n1,2\n3,4\n",
           "user_id,followed_by\n2,1\n4,3\n",
           "# Columns: user_id, follower_id\n2\t1\n4\t3\n",
           "From;May;To;June\nto;from\n2;1\n4;3\n",
           "%MatrixMarket matrix coordinate integer general\n4 4 2\n1 2 50\n3 4 60\n",
           "% asym posweighted\n1 2 50\n3 4 60\n",
           "1 2 {}\n3 4 {'weight': 2, \"title\": \"red\"}\n",
           "```csv\nsrc,dst\n1,2\n3,4\n```\n",
           "# SrcNId\tDstNId\n1\t2\n3\t4\n",
           "% asym\tunweighted\n1\t2\n3\t4\n",
           "1::2\n3::4\n",
           ",0,1\n0,1,2\n1,3,4\n",
           "0,1,2\n1,2,0.5\n3,4,0.5\n",
           "~id,~from,~to,~label\ne1,1,2,knows\ne2,3,4,KNOWS\n",
           "src,dst,status,deleted_at\n1,2,active,\n3,4,active,NULL\n",
           "1,2,a 5\" disk\n3,4,a 3\" disk\n",
           "\"1\",\"2\",\"a \\\"b\\\", c\"\n\"3\",\"4\",\"\\\\\"\n",
           "src,dst,note\n1,2,\"a,\"\"b\n5,6\"\n3,4,\n",
           "src,dst\n1,2\nsrc,dst\n3,4\n",
           " src | dst\n-----+-----\n   1 |   2\n   3 |   4\n(2 rows)\n",
       }) {
    EXPECT_THAT(read_edges(text), ElementsAre(TimedEdge{1, 2}, TimedEdge{3, 4})) << text;
  }
}

TEST_F(EdgeListReaderTest, RefusesAnotherHeaderInAComment) {
  for (const char* text :
       {"# src\tdst\n1\t2\n# dst\tsrc\n4\t3\n", "1,2\n% Columns: to from\n4,3\n",
        "# src dst time_ms\n1 2 1700000000000\n# src dst time_s\n3 4 1700000000\n",
        "# src dst time\n1 2 1700000000\n# src dst weight\n3 4 7\n",
        "# src dst properties\n1 2 YQ==\n# src dst note\n3 4 abcd\n",
        "# src dst 7d_count\n1 2 0.5\n# dst src 7d_count\n4 3 0.7\n"}) {
    EXPECT_THAT(read_text(text).errors, ElementsAre(HasSubstr("another header"))) << text;
  }
  for (const char* text : {"src,dst,note\n1,2,a\n# from user 42\n# source to target\n3,4,b\n",
                           "# FromNodeId ToNodeId\n1 2\n# SrcNId DstNId\n3 4\n",
                           "# src dst\n1\t2\n# Nodes: 2\n# src dst\n3\t4\n",
                           "src,dst\n1,2\n# from the source to the target\n#src,dst\n3,4\n"}) {
    EXPECT_THAT(read_edges(text), ElementsAre(TimedEdge{1, 2}, TimedEdge{3, 4})) << text;
  }
}

TEST_F(EdgeListReaderTest, ReadsCarriageReturnsBeforeAFinalLineFeed) {
  for (const char* text : {"# src\tdst\r1\t2\r3\t4\r\n", "1,2\r3,4\n\n"}) {
    EXPECT_THAT(read_edges(text), ElementsAre(TimedEdge{1, 2}, TimedEdge{3, 4})) << text;
  }
  EXPECT_THAT(read_text("# edges\r1 2\r3 4\n5 6\n").errors, ElementsAre(HasSubstr("line endings")));
}

TEST_F(EdgeListReaderTest, RefusesANumericTimeOfDayBesideItsDate) {
  const std::string text = "source,target,day,time\n1,2,2024-01-15,103000\n";
  EXPECT_THAT(read_text(text).errors, ElementsAre(HasSubstr("'day' has no known role")));
  EXPECT_THAT(read_edges(text, {.columns = {"source", "target", "skip", "time"}}),
              ElementsAre(TimedEdge{1, 2, 103'000}));
}

TEST_F(EdgeListReaderTest, ReportsPropertiesThatCouldBeANull) {
  const std::string text = "source\ttarget\tproperties\n1\t2\taGk=\n1\t2\tNULL\n";
  const ReadResult result = read_text(text);
  EXPECT_THAT(result.properties, ElementsAre("hi"));
  EXPECT_THAT(result.errors, ElementsAre(HasSubstr("could be a null")));
  EXPECT_THAT(read_text(text, {.columns = {"source", "target", "properties"}}).properties,
              ElementsAre("hi", "\x35\x42\xCB"));
  EXPECT_THAT(read_text("source,target,time,properties\n1,2,5,NULL\n").properties,
              ElementsAre("\x35\x42\xCB"));
}

TEST_F(EdgeListReaderTest, RefusesTruncatedOrConcatenatedMatricesBeforeAnyEdge) {
  const std::string banner = "%%MatrixMarket matrix coordinate integer general\n";
  const std::string truncated_text = banner + "30 30 3\n2 1 1\n3 1";
  for (const auto& [text, message] :
       {std::pair(truncated_text, "truncated"),
        std::pair(banner + "% source target weight\n30 30 3\n2 1 1\n", "truncated"),
        std::pair(fmt::format("{0}3 3 1\n2 1 1\n{0}9 9 1\n4 5 1\n", banner), "second matrix")}) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(message)));
    EXPECT_THAT(result.edges, IsEmpty());
  }
  EXPECT_THAT(read_edges(truncated_text, {.columns = {"source", "target"}}), testing::SizeIs(2));
}

TEST_F(EdgeListReaderTest, ReportsAnExportThatEndsInsideARow) {
  const ReadResult result = read_text("source,target,time,properties\n1,2,1705314600000,\n3,4,17");
  EXPECT_THAT(result.edges, ElementsAre(TimedEdge{1, 2, sample_time_ms}));
  EXPECT_THAT(result.errors, ElementsAre(HasSubstr("truncated")));
}

TEST_F(EdgeListReaderTest, ReadsPostgresDump) {
  EXPECT_THAT(
      read_edges("--\nSET lock_timeout = 0;\nCOPY f (id, \"to\", \"from\", note) FROM stdin;\n"
                 "7\t2\t1\t\"a\n8\t4\t3\t\\N\n\\.\n\nSELECT setval('f_id', 8, true);\n"),
      ElementsAre(TimedEdge{1, 2}, TimedEdge{3, 4}));
}

TEST_F(EdgeListReaderTest, FindsTimeColumn) {
  for (const char* text : {
           "% asym\n1 2 1 1705314600\n",
           "1 2 2024-01-15 11:30:00 +0100\n",
           "Source,Target,Weight,Timestamp\n1,2,-10,1705314600\n",
           "creationDate|Person.id|Person.id\n2024-01-15T10:30:00.000+0000|1|2\n",
           "id,updated_at,created_at,target_account_id,account_id\n7,2025-01-01,1705314600,2,1\n",
           "from;to;Time (UTC)\n1;2;15.01.2024 10:30\n",
           "follower_id,followee_id,gmt_modified,gmt_create\n1,2,1720000000000,1705314600000\n",
           "userId,movieId,rating,timestamp\n1,2,4,1705314600\n",
           "1 2 1/15/2024 10:30 AM\n",
           "1,2,1705314600\n",
           "fan,account,followed_at\n1,2,1705314600000\n",
       }) {
    EXPECT_THAT(read_edges(text), ElementsAre(TimedEdge{1, 2, sample_time_ms})) << text;
  }
}

TEST_F(EdgeListReaderTest, ReadsTimeFormatsAndUnits) {
  for (const char* time :
       {"1705314600", "1705314600.000", "1705314600000", "1705314600000000", "1705314600000000000",
        "20240115103000", "2024-01-15T10:30:00Z", "2024-01-15 12:30:00+02",
        "2024-01-15 10:30:00 UTC", "2024/01/15 10:30", "1/15/2024 10:30 AM", "15/01/2024 10:30:00",
        "15-Jan-2024 10:30", "Mon, 15 Jan 2024 10:30:00 GMT", "Mon Jan 15 10:30:00 +0000 2024"}) {
    EXPECT_THAT(read_edges(fmt::format("src;dst;date\n1;2;{}\n", time)),
                ElementsAre(TimedEdge{1, 2, sample_time_ms}))
        << time;
  }
  EXPECT_THAT(read_edges("src,dst,ts\n1,2,1705314600.25\n3,4,\\N\n"),
              ElementsAre(TimedEdge{1, 2, sample_time_ms + 250}, TimedEdge{3, 4}));
  EXPECT_THAT(read_edges("src,dst,ts\n1,2,0000-00-00 00:00:00\n"), ElementsAre(TimedEdge{1, 2}));
  EXPECT_THAT(read_edges("src,dst,time_s\n1,2,5\n"), ElementsAre(TimedEdge{1, 2, 5000}));
  EXPECT_THAT(read_edges("1 2 5\n", {.time = {.unit = TimeUnit::Seconds}}),
              ElementsAre(TimedEdge{1, 2, 5000}));
  EXPECT_THAT(read_edges("1,2,02/01/1970\n", {.time = {.format = "%d/%m/%Y"}}),
              ElementsAre(TimedEdge{1, 2, 86'400'000}));
}

TEST_F(EdgeListReaderTest, ReadsExportExactly) {
  const ReadResult result =
      read_text("source,target,time,properties\n0,18446744073709551615,1705314600,AP8=\n1,1,0,\n");
  EXPECT_THAT(result.edges, ElementsAre(TimedEdge{0, UINT64_MAX, 1705314600}, TimedEdge{1, 1, 0}));
  EXPECT_THAT(result.properties, ElementsAre(std::string("\0\xff", 2), ""));
}

TEST_F(EdgeListReaderTest, ReportsInvalidFirstLineAndReadsTheRest) {
  for (const char* line : {"-1,2", "1.23457E+18,2", "18446744073709551616,2", "abc,2", "1,", "1",
                           "#N/A,2", "1,234,5", "1.000,2", "9007199254740993.0,2", "0x10,0x20"}) {
    const ReadResult result = read_text(fmt::format("{}\n3,4\n5,6\n", line));
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(path_ + ":1: "))) << line;
    EXPECT_THAT(result.edges, ElementsAre(TimedEdge{3, 4}, TimedEdge{5, 6})) << line;
  }
}

TEST_F(EdgeListReaderTest, NamesLineAndCauseInsteadOfGuessing) {
  const std::pair<std::string, const char*> cases[] = {
      {"src,dst,date\n\n1,2,01/02/2024\n", ":3: time '01/02/2024' is in a column where"},
      {"src,dst,date\n1,2,45306\n", ":2: time '45306' is too small"},
      {"src,dst,date\n1,2,2999-01-01\n", "more than a day ahead"},
      {"src,dst,date\n1,2,1969-12-31\n", "before 1970"},
      {"src,dst,date\n1,2,2024-02-30\n", "known date format"},
      {"src,dst,joined\n1,2,1/15/24\n", "pass --time-format"},
      {"creator,fan,n\n1705314600,2,3\n", "could be a vertex ID"},
      {"a_id,b_id,c_id\n1,2,3\n", ":1: column 1 'a_id' or column 2"},
      {"src,weight\n1,2\n", "no target column"},
      {"src,dst\n1234567890123450000,2\n", ":2: every long ID"},
      {"src,dst,properties\n1,2,hello\n", ":2: properties must be Base64"},
      {"src,dst,type\n1,2,a\n3,4,b\n", "mixes 'a' and 'b'"},
      {"src,dst\n\"1,2\n3,4\n", ":2: quoted field has no closing quote"},
      {"src,dst\nalice,bob\n", ":2: source must be an integer"},
      {"alice,bob\ncarol,dave\n", ":1: vertex IDs must be integers"},
      {std::string("1\0,\0002\0", 6), "UTF-16"},
      {"1 2 2024-01-15 10:30:00 PST\n", "known date format"},
      {"src|dst|note\n1|2|\"Ace\" b\n3|4|c \"d\"\n",
       ":2: expected a delimiter after the closing quote"},
      {"1,2,x\n3,4,\"Ace\n5,6,x\n7,8,5\"\n", ":2: quoted field includes line 3"},
      {"source,target,time,properties\n1,2,1705314600,\n", "--time-unit s or --time-unit ms"},
      {"COPY a (src, dst) FROM stdin;\n1\t2\n\\.\nCOPY b (src, dst) FROM stdin;\n3\t4\n\\.\n",
       ":4: the dump has a second table"},
      {"{\"src\": 1, \"dst\": 2}\n", "JSON Lines; convert it with: jq"},
      {"PAR1", "Parquet"},
      {"BZh9", "bzip2 -dc"},
      {"\xFD\x37zXZ", "xz -dc"},
      {std::string(2'000'000, '1'), ":1: line is longer than"},
  };
  for (const auto& [text, expected_message] : cases) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(expected_message)));
    EXPECT_THAT(result.edges, IsEmpty()) << expected_message;
  }
}

TEST_F(EdgeListReaderTest, RefusesRolesWithoutEvidence) {
  const std::pair<std::string, const char*> cases[] = {
      {"1,41,72\n2,58,63\n", "column 3 could be a vertex ID"},
      {"21,41,7\n22,58,7\n", "column 3 could be a vertex ID"},
      {"41,1,7\n41,1,8\n", "column 3 could be a vertex ID"},
      {"1705314600000|41|72\n", "column 3 could be a vertex ID"},
      {"1,1305314600,1405314600\n", "column 3 could be a vertex ID"},
      {"1,41,1705314600123456789\n", "column 3 could be a vertex ID"},
      {repeat_row("{},41,1705314600\n", 20), "column 3 could be a vertex ID"},
      {"1,2,2024-01-15,\\N\n3,4,2024-01-15,2024-02-15\n", "could be the time"},
      {"id,user_id,follow_id,status\n1,41,72,1\n", "names no source"},
      {"id,friend_id\n1,2\n", "names no source"},
      {"follower_id,tenant_id\n1,2\n", "names no target"},
      {"region,followee_id\n1,2\n", "names no source"},
      {"# leader supporter\n1 2\n", "names no source"},
      {"# Exported in 2024\n% Columns: leader supporter\n1\t2\n", "names no source"},
      {"leader,supporter\n1,2\n", "names no source"},
      {"# leader,supporter\n1,2\n", "names no source"},
      {"leader\tsupporter\n1\t2\t2024-01-15\n", "names no source"},
      {repeat_row("{},41,bob\n", 20), "column 3 could be a vertex ID"},
      {"src,dst,date,hour\n1,2,2024-01-15,10:30\n", "has no known role"},
      {"src,dst,jour\n1,2,3 avril 2024\n", "could be the creation time"},
      {"src,dst,year\n1,2,2010\n", "has no known role"},
      {"src,dst,is_following\n1,2,true\n3,4,false\n", "mixes 'true' and 'false'"},
      {"src,dst,inactive\n1,2,0\n3,4,1\n", "has no known role"},
      {"follower,followee,following\n1,2,true\n3,4,false\n", "has no known role"},
      {"user_id,group_id,from,to\n1,2,2020-01-02,2021-01-02\n", "could be the creation time"},
      {"41,72,add\n41,72,remove\n", "has no known role"},
      {"41,72,1\n41,95,0\n", "column 3 could be a vertex ID"},
      {"src,dst,_change_type\n1,2,insert\n1,2,delete\n", "has no known role"},
      {"src,dst,role\n1,2,member\n3,4,banned\n", "has no known role"},
      {"user_id,post_id,liked\n41,72,1\n58,63,0\n", "mixes '1' and '0'"},
      {"post_id,user_id\n1,2\n", "names no source"},
      {"follower_id,leader,tenant_id\n1,bob,3\n", "names no target"},
      {"user_id,post_id,source\n41,72,1\n", "could be a vertex ID"},
      {"src,dst,last_seen\n1,2,2024-01-15\n", "could be the creation time"},
      {"src,dst,erstellt\n1,2,1705314600\n", "pass --columns source=1,target=2[,time=COLUMN]"},
      {"src,dst,Time (PST)\n1,2,2024-01-15 10:30\n", "could be the creation time"},
      {"src,dst,time,tz\n1,2,2024-01-15 10:30,PST\n", "has no known role"},
      {"1 2 {'timestamp': 1705314600}\n", "has no known role"},
      {"src,dst,deleted_at\n1,2,\n3,4,2024-01-15\n", "'deleted_at' could mark removed edges"},
      {"src,dst,is_active\n1,2,t\n3,4,f\n", "mixes 't' and 'f'"},
      {"~from,~to,~label\n1,2,knows\n3,4,mutes\n", "mixes 'knows' and 'mutes'"},
      {"1,2,follow\n3,4,unfollow\n", "has no known role"},
      {"src,dst,type\n" + repeat_row("{},2,blocks\n", 2000) + "3,4,follow\n",
       ":2002: column 3 'type' mixes"},
      {repeat_row("{}\t2\t\\N\n", 2000) + "3\t4\t2024-01-15\n", ":2001: column 3 mixes"},
      {"src,dst,is_deleted\n" + repeat_row("{},2,0\n", 2000) + "3,4,1\n", ":2002: column 3"},
  };
  for (const auto& [text, expected_message] : cases) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors,
                ElementsAre(AllOf(HasSubstr(expected_message), HasSubstr("--columns source="))));
    EXPECT_THAT(result.edges, IsEmpty()) << expected_message;
  }
}

TEST_F(EdgeListReaderTest, RefusesTimeWhosePartIsElsewhere) {
  const std::pair<std::string, const char*> cases[] = {
      {"created_at:PST\n1,2,2024-01-15 02:30", "could be the creation time"},
      {"Time (Pacific US)\n1,2,2024-01-15 02:30", "could be the creation time"},
      {"Time (UTC+2)\n1,2,2024-01-15 02:30", "could be the creation time"},
      {"date,offset\n1,2,2024-01-15 02:30,-08:00", "has no known role"},
      {"date,offset_minutes\n1,2,2024-01-15 02:30,330", "has no known role"},
      {"date,timezone_name\n1,2,2024-01-15 02:30,Berlin", "has no known role"},
      {"date,region\n1,2,2024-01-15 02:30,Europe/Berlin", "has no known role"},
      {"date,timezone\n1,2,20240115023000,PST", "has no known role"},
      {"date,tz\n" + repeat_row("{},2,2024-01-15,UTC\n", 2000) + "1,3,2024-01-15,PST",
       "has no known role"},
      {"date,time_of_day\n1,2,20240115,10:30:00", "has no known role"},
      {"date,hour\n1,2,2024-01-15,10", "has no known role"},
      {"date,hour\n1,2,2024-01-15 00:00:00,10", "has no known role"},
      {"date,hour\n1,2,2024-01-15T00:00:00.000Z,10", "has no known role"},
      {"date,hour\n1,2,20240115.0,10", "has no known role"},
      {"date,hour\n1,2,1/15/2024 12:00:00 AM,10", "has no known role"},
      {"date,hour\n1,2,2024-01-15,10 PM", "has no known role"},
      {"date,time_of_day\n1,2,2024-01-15,0.4375", "has no known role"},
      {"date,locale\n1,2,2024-01-15 10:30,America/New_York", "has no known role"},
      {"date,tz\n" + repeat_row("{},2,,\n", 2000) + "1,3,2024-01-15,PST", "mixes '' and 'PST'"},
      {"date,ampm\n1,2,2024-01-15 02:30,PM", "has no known role"},
      {"date\n1,2,240115103000.0", "could be a date or milliseconds"},
      {"date\n1,2,240115103000", "could be a date or milliseconds"},
      {"time,properties\n1,2,202401151030,", "could be dates"},
  };
  for (const auto& [text, expected_message] : cases) {
    const ReadResult result = read_text("src,dst," + text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(expected_message))) << text.substr(0, 60);
    EXPECT_THAT(result.edges, IsEmpty()) << expected_message;
  }
  EXPECT_THAT(read_text("1,2,2024-01-15 02:30,PST\n3,4,2024-01-15 05:30,EST\n").errors,
              ElementsAre(HasSubstr("column 4 has no known role")));
}

TEST_F(EdgeListReaderTest, ReadsTimeUnderAnAnnotatedName) {
  for (const char* text : {
           "created_at\n1,2,202401151030",
           "created_at:datetime\n1,2,2024-01-15T10:30:00",
           "creationDate:LONG\n1,2,1705314600000",
           "Time (Unix ms)\n1,2,1705314600000",
           "created_at\n1,2,202401151030.0",
           "created_at:timestamp with time zone\n1,2,2024-01-15 10:30:00+00",
           "created_at:datetime64[ns]\n1,2,2024-01-15 10:30:00",
           "created_at:varchar\n1,2,2024-01-15 10:30:00",
           "created_at:datetime{timezone:+00:00}\n1,2,2024-01-15T10:30:00",
           "timestamp (unixtime ms)\n1,2,1705314600000",
       }) {
    EXPECT_THAT(read_edges(fmt::format("src,dst,{}", text)),
                ElementsAre(TimedEdge{1, 2, sample_time_ms}));
  }
  EXPECT_THAT(read_edges("src,dst,ts\n1,2,202401151030\n3,4,999999999999\n5,6,1705314600000"),
              testing::Contains(TimedEdge{1, 2, 202'401'151'030}));
}

TEST_F(EdgeListReaderTest, ReadsMillisecondsOf12DigitsIfNoValueIsADate) {
  for (const std::string& prefix : {"src,dst,ts\n" + repeat_row("{},2,0\n", 2000), std::string()}) {
    EXPECT_THAT(read_edges(prefix + "7,8,999999999999\n"),
                testing::Contains(TimedEdge{7, 8, 999'999'999'999}));
  }
  EXPECT_THAT(read_text("src,dst,x\n7,8,999999999999\n").errors,
              ElementsAre(HasSubstr("could be the creation time")));
}

TEST_F(EdgeListReaderTest, AppliesOrRefusesEachTimeFormat) {
  for (const auto& [format, time] :
       {std::pair("%Y%m%d%H%M", "202401151030"), std::pair("%Y%m%dT%H%M%SZ", "20240115T103000Z"),
        std::pair("%y%m%d%H%M%S", "240115103000"), std::pair("%F %R %%j", "2024-01-15 10:30 %j"),
        std::pair("%Y-%W-%u %R", "2024-03-1 10:30"), std::pair("%s", "1705314600")}) {
    EXPECT_THAT(read_edges(fmt::format("src,dst,date\n1,2,{}", time), {.time = {.format = format}}),
                ElementsAre(TimedEdge{1, 2, sample_time_ms}));
  }
  for (const char* format :
       {"%G-W%V-%u", "%Y-W%V-%u", "%Y-W%OV-%u", "%C%y-W%d-%m", "2024-W%d-%m"}) {
    const ReadResult result =
        read_text("src,dst,date\n1,2,2024-W03-1", {.time = {.format = format}});
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(":1: --time-format"))) << format;
  }
}

TEST_F(EdgeListReaderTest, RefusesTimeFormatsWhosePartsTheParserIgnores) {
  for (const auto& [format, value] : {std::pair("%Y-%m-%d %H:%M %p", "2024-01-15 10:30 PM"),
                                      std::pair("%s.%E*f", "1705314600.5")}) {
    const ReadResult result =
        read_text(fmt::format("src,dst,date\n1,2,{}\n", value), {.time = {.format = format}});
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(":1: --time-format"))) << format;
  }
}

TEST_F(EdgeListReaderTest, RefusesRemovalsOfDynamicKonectNetwork) {
  for (const std::string& text : {std::string("% asym positive\n1 2 +1\n1 2 -1\n"),
                                  "% asym positive\n" + repeat_row("{} 2 1\n", 2000) + "1 2 -1\n",
                                  "% sym dynamic\n" + repeat_row("{} 2 1\n", 2000) + "1 2 -1\n"}) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr("column 3")));
    EXPECT_THAT(result.edges, IsEmpty());
  }
  EXPECT_EQ(read_edges("% asym positive\n" + repeat_row("{} 2 1\n", 2000) + "1 3 2\n").size(),
            2001);
  EXPECT_EQ(read_edges("% asym signed\n1 2 +1\n3 4 -1\n").size(), 2);
}

TEST_F(EdgeListReaderTest, ReportsCountLine) {
  for (const size_t edge_count : {2, 3000}) {
    const std::string rows = repeat_row("1 {}\n", edge_count);
    const std::string text = fmt::format("5000 {}\n{}", edge_count, rows);
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr(":1: could be the counts")));
    EXPECT_TRUE(std::ranges::is_permutation(result.edges, read_edges(rows)));
    EXPECT_EQ(read_edges(text, {.columns = {"source=1", "target=2"}}).size(), edge_count + 1);
    EXPECT_EQ(read_edges(text + "7 8\n").size(), edge_count + 2);
  }
}

TEST_F(EdgeListReaderTest, TellsRowNumbersFromSources) {
  EXPECT_THAT(read_text("1,700\n2,815\n3,700\n").errors,
              ElementsAre(HasSubstr("column 1 could be a row number")));
  for (const char* text : {"1,2\n2,3\n3,1", "1,5\n2,4\n3,6", "1,700\n2,700\n3,700",
                           "1,701\n2,702\n3,703", "1,700\n1,815\n2,700", "1,700\n5,815\n9,700"}) {
    EXPECT_EQ(read_edges(text).size(), 3);
  }
}

TEST_F(EdgeListReaderTest, RefusesRoundedIdsBesideExactOnes) {
  for (const std::string& text : {std::string("1234567890123456789,1\n1234567890123450000,2\n"),
                                  std::string("1234567890123456789,1\n1234567890123460000,2\n"),
                                  repeat_row("1{0}34567890123450000,2{0}34567890123456789\n", 9)}) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr("--allow-rounded-ids")));
    EXPECT_THAT(result.edges, IsEmpty());
  }
  EXPECT_EQ(
      read_edges("1234567890123450000,1\n" + repeat_row("123456789012345000{},1\n", 5)).size(), 6);
}

// Expected failures: each file is also a valid edge list. See journal/import-misreads.md.
TEST_F(EdgeListReaderTest, RefusesUndecidableFiles) {
  for (const char* text : {
           "5001,700\n5002,815\n5003,700\n",                  // Row IDs that start high
           "1,700\n14,815\n37,700\n",                         // Row IDs with gaps
           "1234567890123450000,1\n2234567890123456789,2\n",  // One rounded ID
           "1,999\n2,100",  // A truncated value that is as long as an earlier one
       }) {
    SCOPED_TRACE(text);
    const bool is_refused = !read_text(text).errors.empty();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
  }
}

TEST_F(EdgeListReaderTest, RefusesUnknownColumnsBeforeAnyEdge) {
  for (const char* text : {
           "id1,atype,id2,time\n41,7,72,1705314600\n58,8,63,1705314700\n",
           "id1,assoc_type,id2\n41,7,72\n58,8,63\n",
           "src,dst,art\n1,2,folgt\n3,4,sperrt\n",
           "src,dst,date,slot\n1,2,2024-01-15,10\n",
           "src,dst,date,part\n1,2,20240115,0.4375\n",
           "src,dst,date,shift\n1,2,2024-01-15 10:30,-5\n",
           "src,dst,post_id\n1,2,3\n",
           "1 2 {'kind': 'mute'}\n",
       }) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr("has no known role"))) << text;
    EXPECT_THAT(result.edges, IsEmpty()) << text;
  }
  EXPECT_THAT(read_text("src,dst,x\n" + repeat_row("{},2,\n", 2000) + "3,4,8\n").errors,
              ElementsAre(HasSubstr(":2002: column 3 'x' mixes")));
}

TEST_F(EdgeListReaderTest, ProposesOnlyRolesThatTheHeaderStates) {
  const std::pair<const char*, const char*> cases[] = {
      {"post_id,user_id\n72,41\n", "source=COLUMN,target=COLUMN"},
      {"like_id,post_id,user_id,created_at\n1,72,41,2024-01-15\n",
       "source=COLUMN,target=COLUMN,time=4"},
      {"user_id,following\n41,1\n42,0\n", "source=COLUMN,target=COLUMN"},
      {"user_id,following\n41,152\n42,30\n", "source=COLUMN,target=COLUMN"},
      {"follower,following\n41,1\n42,0\n", "source=1,target=COLUMN"},
      {"follower,creator,following\n41,72,5\n", "source=1,target=COLUMN[,time=COLUMN]"},
      {"src,from,dst\n1,2,3\n", "source=COLUMN,target=3[,time=COLUMN]"},
      {"41,72,7,1705314600\n41,95,8,1705314600\n", "source=COLUMN,target=COLUMN[,time=COLUMN]"},
      {"id1,atype,id2,time\n41,7,72,1705314600\n", "source=1,target=3,time=4"},
  };
  for (const auto& [text, proposal] : cases) {
    EXPECT_THAT(read_text(text).errors,
                ElementsAre(testing::EndsWith(fmt::format("--columns {}", proposal))));
  }
}

TEST_F(EdgeListReaderTest, ReportsALastRowThatCouldBeTruncated) {
  for (const char* text :
       {"1027,900051\n1028,900", "source,target,time,properties\r\n1027,900051,5,\r\n1,2,17",
        "%%MatrixMarket\n999999 999999 2\n1027 900051\n3 1",
        "src,dst,date\n1027,900051,2024-01-15 10:30\n1,2,2024-01-15"}) {
    const ReadResult result = read_text(text);
    EXPECT_THAT(result.errors, ElementsAre(HasSubstr("could be truncated"))) << text;
    EXPECT_THAT(result.edges, ElementsAre(testing::Field(&TimedEdge::source, 1027))) << text;
  }
  for (const char* text : {"1,20\n3,400", "src,dst,note\n1,20,long\n3,4,a",
                           "src,dst,ts\n1,20,1705314600\n3,4,1705314601"}) {
    EXPECT_THAT(read_edges(text), testing::SizeIs(2));
  }
}

TEST_F(EdgeListReaderTest, RefusesInputThatFitsTwoDelimiters) {
  const std::string text = "1,2,7;3;4\n5,6,9;7;8\n";
  const ReadResult result = read_text(text, {.columns = {"skip", "source", "target"}});
  EXPECT_THAT(result.errors, ElementsAre(HasSubstr(":1: the delimiter could be ';' or ','")));
  EXPECT_THAT(result.edges, IsEmpty());
  EXPECT_THAT(read_edges(text, {.columns = {"source", "target"}, .delimiter = ','}),
              ElementsAre(TimedEdge{1, 2}, TimedEdge{5, 6}));
  EXPECT_THAT(read_edges("src,dst,note\n" + text), ElementsAre(TimedEdge{1, 2}, TimedEdge{5, 6}));
  EXPECT_THAT(read_text("1 2 3,4,5\n").errors, ElementsAre(HasSubstr("pass --delimiter")));
}

TEST_F(EdgeListReaderTest, RefusesTextThatCouldContinueInTheNextColumn) {
  const std::string text = "1 2 hello world\n3 4 hi there\n";
  EXPECT_THAT(read_text(text, {.columns = {"source", "target", "text"}}).errors,
              ElementsAre(HasSubstr("could continue in the next column")));
  EXPECT_THAT(read_text(text, {.columns = {"source", "target", "text", "skip"}}).properties,
              ElementsAre("hello", "hi"));
}

TEST_F(EdgeListReaderTest, ReadsMovieLensRatings) {
  EXPECT_THAT(read_edges("41::72::4::1705314600\n41::95::5::1705314600\n"),
              ElementsAre(TimedEdge{41, 72, sample_time_ms}, TimedEdge{41, 95, sample_time_ms}));
}

TEST_F(EdgeListReaderTest, StopsAtDifferentHeader) {
  const ReadResult result = read_text("src,dst\n1,2\ndst,src\n4,3\n");
  EXPECT_THAT(result.errors, ElementsAre(HasSubstr(":3: a table with another header")));
  EXPECT_THAT(result.edges, ElementsAre(TimedEdge{1, 2}));
}

TEST_F(EdgeListReaderTest, ReportsRowThatStartsWithCommentMarker) {
  EXPECT_THAT(read_text("note,src,dst\na,1,2\n#b,3,4\n").errors,
              ElementsAre(HasSubstr(":3: could be a row or a comment")));
}

TEST_F(EdgeListReaderTest, PreservesTextProperties) {
  const std::tuple<const char*, std::optional<Quoting>, const char*> cases[] = {
      {"1,2,\"  a \"\"b\"\"\r\nc \"\r\n", {}, "  a \"b\"\r\nc "},
      {"1,2,  a \r\n", {}, "  a "},
      {"1, 2, a\n", {}, "a"},
      {"1, 2, \" a\"\n", {}, " a"},
      {"1,2,\"C:\\new\\\"\n", {}, "C:\\new\\"},
      {"1,2,\"a \\\"b\\\" c\"\n", {}, "a \"b\" c"},
      {"1,2,a\\,b\\\nc\\td\n", Quoting::Backslash, "a,b\nc\td"},
      {"1,2,\"a\n3,4,b\"\n", Quoting::Double, "a\n3,4,b"},
      {"1,2,\"a\" b\n", Quoting::None, "\"a\" b"},
  };
  for (const auto& [text, quoting, expected_properties] : cases) {
    const ReadResult result =
        read_text(text, {.columns = {"source", "target", "text"}, .quoting = quoting});
    EXPECT_THAT(result.errors, IsEmpty()) << text;
    EXPECT_THAT(result.properties, ElementsAre(expected_properties));
  }
}

TEST_F(EdgeListReaderTest, AcceptsOnlyZoneNamesWithKnownOffset) {
  const ReadResult result =
      read_text("1,2,2024-01-15 10:30 UTC\n3,4,2024-01-15 13:30 +03\n5,6,2024-01-15 02:30 PST\n",
                {.time = {.format = "%Y-%m-%d %H:%M %Z"}});
  EXPECT_THAT(result.edges,
              ElementsAre(TimedEdge{1, 2, sample_time_ms}, TimedEdge{3, 4, sample_time_ms}));
  EXPECT_THAT(result.errors, ElementsAre(HasSubstr("other zone names are ambiguous")));
}

TEST_F(EdgeListReaderTest, AcceptsRoundIdBesideExactOnes) {
  EXPECT_EQ(read_edges("source,target,time,properties\n1234567890123450000,2,5,\n").size(), 1);
  EXPECT_EQ(read_edges("1234567890123450000,1234567890123456789\n").size(), 1);
  EXPECT_EQ(read_edges("1000000000000000000,2\n").size(), 1);
  EXPECT_EQ(read_edges("1234567890123450000,2\n", {.allow_rounded_ids = true}).size(), 1);
}

TEST_F(EdgeListReaderTest, ReportsRowsOfAnotherType) {
  const ReadResult result = read_text("type,src,dst\nlike,1,2\nfollow,3,4\n");
  EXPECT_THAT(result.errors, ElementsAre(HasSubstr(":2: type must be 'follow', got 'like'")));
  EXPECT_THAT(result.edges, ElementsAre(TimedEdge{3, 4}));
}

TEST_F(EdgeListReaderTest, AppliesEachFormOfColumnsOption) {
  using Items = std::vector<std::string>;
  const std::string text = "a,b,c,d\n9,2,1,1705314600\n";
  for (const Items& columns : {Items{"skip", "target", "source", "time"},
                               Items{"time=4", "source=C", "target=b"}, Items{"3", "b", "4"}}) {
    EXPECT_THAT(read_edges(text, {.columns = columns}),
                ElementsAre(TimedEdge{1, 2, sample_time_ms}));
  }
  for (const Items& columns : {Items{"source=a"}, Items{"a", "a"}, Items{"a", "x"}, Items{"x=a"}}) {
    EXPECT_THAT(read_text(text, {.columns = columns}).errors, ElementsAre(HasSubstr("--columns")));
  }
  EXPECT_THAT(read_text("id,source,target\n9,1,2\n", {.columns = {"source", "target"}}).errors,
              ElementsAre(HasSubstr("but the header has column 3 'target'")));
  EXPECT_THAT(read_text("1,2,a b\n", {.columns = {"source", "target", "text"}}).properties,
              ElementsAre("a b"));
}

TEST_F(EdgeListReaderTest, ReadsGzipLargerThanBufferAndDetectsTruncation) {
  std::vector<TimedEdge> expected_edges(200'000);
  std::string text;
  for (uint64_t index = 0; index < expected_edges.size(); ++index) {
    expected_edges[index] = {index, index * 7919};
    text += fmt::format("{},{}\n", index, index * 7919);
  }
  const auto file = OutputFile::create(path_).value();
  ASSERT_TRUE(file->write(text).ok() && file->commit().ok());
  EXPECT_TRUE(read_file().edges == expected_edges);

  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(read_file().errors, ElementsAre(HasSubstr("truncated or damaged")));
}

TEST_F(EdgeListReaderTest, ReadsQuotedLinesThatCrossBlocksAndNamesTheLinesOfInvalidRows) {
  ReadResult expected;
  std::string text = "source,target,text\n";
  uint64_t line_number = 2;
  std::mt19937 random(1);
  for (uint64_t index = 0; text.size() < 6 * mebibyte; ++index) {
    if (index % 2000 == 1999) {
      text += "1,x,y\n";
      expected.errors.push_back(fmt::format("{}:{}: target must be", path_, line_number++));
    }
    // A thread that starts inside such a field would take its lines for rows.
    const size_t inner_line_count = text.size() < 4 * mebibyte ? random() % 40 : 0;
    const std::string properties = repeat_row("7,{},b\n", inner_line_count) + "a";
    text += fmt::format("{},5,\"{}\"\n", index, properties);
    line_number += inner_line_count + 1;
    expected.edges.push_back({index, 5});
    expected.properties.push_back(properties);
  }
  const ReadResult result =
      read_text(text, {.columns = {"source", "target", "text"}, .quoting = Quoting::Double});
  EXPECT_TRUE(result.edges == expected.edges);
  EXPECT_TRUE(result.properties == expected.properties);
  ASSERT_EQ(result.errors.size(), expected.errors.size());
  for (size_t index = 0; index < result.errors.size(); ++index) {
    EXPECT_THAT(result.errors[index], testing::StartsWith(expected.errors[index]));
  }
}

TEST_F(EdgeListReaderTest, ReportsEveryInvalidRowOfBlocksThatHaveManyOfThem) {
  const ReadResult result = read_text(repeat_row("{},1\n", 2000) + repeat_row("{},x\n", 20'000) +
                                      repeat_row("{},2\n", 300'000));
  EXPECT_EQ(result.edges.size(), 302'000);
  ASSERT_EQ(result.errors.size(), 20'000);
  EXPECT_THAT(result.errors.back(), HasSubstr(":22000: target"));
}

TEST_F(EdgeListReaderTest, EndsTheTableOfADumpInAnyBlock) {
  const std::string table =
      "COPY public.follows (source, target) FROM stdin;\n" + repeat_row("{}\t1\n", 300'000);
  const std::string trailer = "\\.\n" + repeat_row("{}\t2\n", 300'000);
  EXPECT_EQ(read_edges(table + trailer).size(), 300'000);
  EXPECT_THAT(read_text(table + trailer + table).errors,
              ElementsAre(HasSubstr(":600003: the dump has a second table")));
  EXPECT_THAT(read_text(table).errors, ElementsAre(HasSubstr("the dump is truncated")));
}

TEST_F(EdgeListReaderTest, ComparesAnUnterminatedRowWithThoseOfEarlierBlocks) {
  const std::string rows = repeat_row("{},5000\n", 300'000);
  EXPECT_EQ(read_edges("9,7\n" + rows + "9,50").size(), 300'002);
  EXPECT_THAT(read_text(rows + "9,50").errors,
              ElementsAre(HasSubstr(":300001: the file could be")));
}

TEST_F(EdgeListReaderTest, NamesTheFileInEveryErrorForRandomInput) {
  constexpr std::array tokens = {"1",   "22",  "-",    ",",    ",",     ";",          "\t",
                                 " ",   "\n",  "\n",   "\r",   "\"",    "#",          ":",
                                 "src", "dst", "time", "type", "props", "2024-01-15", "."};
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::string text;
    for (size_t count = random() % 30; count > 0; --count) text += tokens[random() % tokens.size()];
    EXPECT_THAT(read_text(text).errors, testing::Each(testing::StartsWith(path_ + ":"))) << text;
  }
}

}  // namespace
}  // namespace hivegraph::bulk
