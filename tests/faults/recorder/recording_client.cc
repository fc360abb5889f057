#include "faults/recorder/recording_client.h"

#include "client/resp.h"

namespace hivegraph::faults {

bool RecordingClient::ensure_connected() {
  if (connection_ && connection_->is_open()) return true;
  try {
    connection_ = client::open_connection(options_.addresses[node_index_], options_);
    if (options_.user.empty()) return true;
    std::string request;
    client::append_command(client::Command{"AUTH", options_.user, options_.password}, request);
    connection_->send_requests(std::move(request));
    connection_->receive_reply(options_.connect_timeout).throw_if_error();
    return true;
  } catch (const client::Error& error) {
    if (error.get_code() != client::ErrorCode::Unreachable) throw;
    connection_.reset();
    return false;
  }
}

void RecordingClient::execute_batch(Batch& batch, std::chrono::milliseconds reply_timeout) {
  std::span<Record> unanswered = batch.records;
  try {
    connection_->send_requests(encode_batch(batch));
    for (; !unanswered.empty(); unanswered = unanswered.subspan(1)) {
      const client::Reply reply = connection_->receive_reply(reply_timeout);
      if (batch.is_bulk) {
        for (Record& record : batch.records) record.end_time = get_monotonic_time();
        store_bulk_reply(reply, batch.records);
        break;
      }
      Record& record = unanswered.front();
      record.end_time = get_monotonic_time();
      ScanPosition unused_position;
      store_reply(reply, record, record.scan_id != 0 ? batch.scan_position : unused_position);
    }
  } catch (const client::Error& error) {
    Outcome outcome =
        reply_timeout < max_reply_timeout ? Outcome::Abandoned : Outcome::Disconnected;
    if (error.get_code() == client::ErrorCode::Protocol) outcome = Outcome::Invalid;
    close_connection(unanswered, outcome, error.what());
  }
  history_.append_records(batch.records);
}

void RecordingClient::abandon_batch(Batch& batch) {
  constexpr size_t omitted_size_bytes = 3;
  std::string requests = encode_batch(batch);
  requests.resize(requests.size() - omitted_size_bytes);
  connection_->send_requests(std::move(requests));
  close_connection(batch.records, Outcome::Abandoned, "abandoned");
  batch.records.back().outcome = Outcome::Truncated;
  history_.append_records(batch.records);
}

std::string RecordingClient::encode_batch(Batch& batch) const {
  const Duration now = get_monotonic_time();
  for (Record& record : batch.records) {
    record.node_index = node_index_;
    record.start_time = now;
  }
  std::string requests;
  if (batch.is_bulk) {
    client::append_command(build_bulk_command(batch.records), requests);
  } else {
    const ScanPosition first_page;
    for (const Record& record : batch.records) {
      client::append_command(
          build_command(record, record.scan_id != 0 ? batch.scan_position : first_page), requests);
    }
  }
  return requests;
}

void RecordingClient::close_connection(std::span<Record> unanswered, Outcome outcome,
                                       const std::string& error) {
  connection_.reset();
  for (Record& record : unanswered) {
    record.end_time = get_monotonic_time();
    record.outcome = outcome;
    record.error = error;
  }
}

}  // namespace hivegraph::faults
