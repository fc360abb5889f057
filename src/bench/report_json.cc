#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "bench/report.h"

namespace hivegraph::bench {

using Json = nlohmann::json;

// nlohmann::json finds these conversions by argument-dependent lookup.
static void to_json(Json& json, const Histogram& histogram) {
  json = {{"count", histogram.get_total_count()},
          {"failure_count", histogram.get_failure_count()},
          {"p50_ms", histogram.get_percentile_ms(50)},
          {"p90_ms", histogram.get_percentile_ms(90)},
          {"p99_ms", histogram.get_percentile_ms(99)},
          {"p999_ms", histogram.get_percentile_ms(99.9)},
          {"max_ms", histogram.get_percentile_ms(100)},
          {"buckets_us", histogram.get_buckets()}};
}

static void from_json(const Json& json, Histogram& histogram) {
  histogram.record_failures(json.at("failure_count"));
  for (const auto& [latency_us, count] : json.at("buckets_us").get<Histogram::Buckets>()) {
    histogram.record_latency(latency_us, count);
  }
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimelineSecond, reads, writes, completed_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunResult, name, offered_rate, duration_seconds, is_aborted,
                                   timeline, page_count, link_count, checked_page_count,
                                   checked_count, wrong_count, violations, error_counts,
                                   driver_cpu_seconds, steal_percent)

namespace {

Json encode_classes(const ClassHistograms& classes) {
  Json json = Json::object();
  for (size_t index = 0; index < classes.size(); ++index) {
    if (classes[index].get_total_count() > 0) json[operation_class_names[index]] = classes[index];
  }
  return json;
}

ClassHistograms decode_classes(const Json& json) {
  ClassHistograms classes;
  for (size_t index = 0; index < classes.size(); ++index) {
    classes[index] = json.value(operation_class_names[index], Histogram());
  }
  return classes;
}

Json encode_run(const RunResult& run) {
  Json json = run;
  json["start_unix_seconds"] = run.start_unix_seconds;
  json["classes"] = encode_classes(run.classes);
  json["minutes"] = Json::array();
  for (const ClassHistograms& minute : run.minutes) {
    json["minutes"].push_back(encode_classes(minute));
  }
  json["throughput"] = run.get_throughput();
  json["worst_p99_ms"] = run.get_worst_p99_ms();
  json["meets_latency_target"] = run.meets_latency_target();
  json["links_per_page"] = run.get_links_per_page();
  if (const auto cpu_us = run.get_server_cpu_us_per_operation()) {
    json["server_cpu_seconds"] = *run.get_server_cpu_seconds();
    json["cpu_seconds_by_server"] = *run.cpu_seconds_by_server;
    json["server_cpu_us_per_operation"] = *cpu_us;
  }
  return json;
}

RunResult decode_run(const Json& json) {
  auto run = json.get<RunResult>();
  run.start_unix_seconds = json.value("start_unix_seconds", 0.0);
  run.classes = decode_classes(json.at("classes"));
  for (const Json& minute : json.value("minutes", Json::array())) {
    run.minutes.push_back(decode_classes(minute));
  }
  run.cpu_seconds_by_server.reset();
  if (json.contains("cpu_seconds_by_server")) {
    run.cpu_seconds_by_server = json["cpu_seconds_by_server"].get<CpuSecondsByServer>();
  }
  return run;
}

void merge_report(const Json& json, Report& report) {
  const Json& runs = json.at("runs");
  if (report.runs.empty()) {
    report.workload = json.at("workload");
    for (const Json& run : runs) report.runs.push_back(decode_run(run));
    return;
  }
  if (json.at("workload") != report.workload || runs.size() != report.runs.size()) {
    throw std::runtime_error("its workload or run count differs from the first file's");
  }
  for (size_t index = 0; index < runs.size(); ++index) {
    report.runs[index].merge_from(decode_run(runs[index]));
  }
}

}  // namespace

std::string format_json(const Report& report) {
  Json json = {{"workload", report.workload},
               {"metrics", report.metrics},
               {"wrong_count", report.get_wrong_count()}};
  for (const RunResult& run : report.runs) json["runs"].push_back(encode_run(run));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Report merge_report_files(std::span<const std::string> paths) {
  Report report;
  for (const std::string& path : paths) {
    try {
      merge_report(Json::parse(std::ifstream(path)), report);
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("cannot merge '{}': {}", path, error.what()));
    }
  }
  return report;
}

}  // namespace hivegraph::bench
