#include "faults/recorder/protocol.h"

#include <stdexcept>

#include "base/bytes.h"
#include "faults/data_set.h"

namespace hivegraph::faults {
namespace {

using client::Command;
using client::Reply;
using client::ReplyType;
using std::to_string;

Command build_key_command(const Record& record, const Register& item) {
  const std::string key = format_key(item.source, item.target);
  const std::string value = to_string(record.value);
  switch (record.action) {
    case Action::Put:
      return {"KV.PUT", key, value};
    case Action::PutIfAbsent:
      return {"KV.PUT", key, value, "NX"};
    case Action::CompareAndSet:
      return {"KV.CAS", key, to_string(record.expected_value), value};
    case Action::Remove:
      return {"KV.DELETE", key};
    default:
      return {"KV.GET", key};
  }
}

Command format_condition(const Record& record) {
  switch (record.condition) {
    case WriteCondition::None:
      return {};
    case WriteCondition::IfAbsent:
      return {"NX"};
    case WriteCondition::IfPresent:
      return {"XX"};
    case WriteCondition::IfTime:
      return {"IFTIME", to_string(record.expected_value)};
    case WriteCondition::IfBelowLimit:
      return {"MAXDEGREE", to_string(record.limit)};
    default:
      const Register& guard = get_data_set().registers[record.guard];
      return {record.condition == WriteCondition::IfGuard ? "IF" : "UNLESS", "follow",
              to_string(guard.source), to_string(guard.target)};
  }
}

Command build_edge_command(const Record& record, const Register& edge) {
  Command command = {"EDGE.GET", "follow", to_string(edge.source), to_string(edge.target)};
  if (record.action == Action::Remove) command[0] = "EDGE.REMOVE";
  const Command condition = format_condition(record);
  command.insert(command.end(), condition.begin(), condition.end());
  if (record.timeout_ms != 0) {
    const auto now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    command.insert(command.end(), {"DEADLINE", to_string(now_ms + record.timeout_ms)});
  }
  if (record.action != Action::Add) return command;
  command[0] = "EDGE.ADD";
  command.insert(command.end(), {"TIME", to_string(record.value)});
  if (record.properties != 0)
    command.insert(command.end(), {"PROPS", to_string(record.properties)});
  return command;
}

Command build_list_command(const Record& record, const List& list, const std::string& cursor) {
  if (list.kind == ListKind::Keys) {
    return {"KV.SCAN", format_key(list.vertex, 0), format_key(list.vertex, list.members.size()),
            to_string(record.limit)};
  }
  const bool is_out = list.kind == ListKind::Out;
  Command command = {"EDGE.DEGREE", "follow", is_out ? "OUT" : "IN", to_string(list.vertex)};
  if (record.action == Action::Exists) {
    command[0] = "EDGE.EXISTS";
    for (const uint32_t member : list.get_head()) {
      const Register& edge = get_data_set().registers[member];
      command.push_back(to_string(is_out ? edge.target : edge.source));
    }
  } else if (record.action == Action::Page) {
    command[0] = "EDGE.PAGE";
    command.insert(command.end(),
                   {"LIMIT", to_string(record.limit), "CURSOR", cursor, "WITHTIMES"});
    if (record.limit % 2 == 0) command.emplace_back("PACKED");
  } else if (record.action == Action::Cursors) {
    command[0] = "EDGE.CURSORS";
    command.push_back(to_string(record.limit));
  }
  return command;
}

void start_next_range(ScanPosition& position) {
  position.cursor = position.later_range_cursors.at(0);
  position.later_range_cursors.pop_front();
}

void store_page(const Reply& reply, Record& record, ScanPosition& position) {
  const Reply& page = reply.get_element(1);
  if (page.type == ReplyType::String) {
    for (ByteReader reader(page.text); !reader.empty();) {
      const auto neighbor = reader.read_value<uint64_t>();
      record.links.push_back({reader.read_value<uint64_t>(), neighbor});
    }
  } else {
    for (const Reply& link : page.get_array()) {
      record.links.push_back(
          {link.get_element(1).get_unsigned(), link.get_element(0).get_unsigned()});
    }
  }
  position.cursor = reply.get_element(0).get_string();
  record.result = position.cursor == "0";
  if (record.result == 1 && !position.later_range_cursors.empty()) {
    record.result = range_end_result;
    start_next_range(position);
  }
}

void store_rows(const Reply& reply, Record& record) {
  for (size_t index = 0; index < reply.get_array().size(); index += 2) {
    const std::string& key = reply.get_element(index).get_string();
    record.links.push_back(
        {reply.get_element(index + 1).get_unsigned(), std::stoull(key.substr(key.find('/') + 1))});
  }
  record.result = 1;
}

void store_value(const Reply& reply, Record& record) {
  if (reply.type == ReplyType::Null) return;
  if (get_data_set().registers[record.subject].is_key()) {
    record.value = reply.get_unsigned();
    return;
  }
  record.value = reply.get_element(0).get_unsigned();
  const Reply& properties = reply.get_element(1);
  if (!properties.get_string().empty()) record.properties = properties.get_unsigned();
}

void store_results(const Reply& reply, Record& record, ScanPosition& position) {
  switch (record.action) {
    case Action::Put:
    case Action::PutIfAbsent:
      record.result = reply.text == "OK";
      if (record.result == 0 && (record.action == Action::Put || reply.type != ReplyType::Null)) {
        throw std::runtime_error("expected OK");
      }
      return;
    case Action::Get:
      return store_value(reply, record);
    case Action::Exists:
      for (size_t bit = 0; bit < get_data_set().lists[record.subject].get_head().size(); ++bit) {
        if (reply.get_element(bit).get_integer() != 0) record.result |= 1 << bit;
      }
      return;
    case Action::Page:
      return get_data_set().lists[record.subject].kind == ListKind::Keys
                 ? store_rows(reply, record)
                 : store_page(reply, record, position);
    case Action::Cursors:
      if (reply.get_array().size() > record.limit) throw std::runtime_error("too many cursors");
      for (const Reply& cursor : reply.get_array()) {
        position.later_range_cursors.push_back(cursor.get_string());
      }
      return start_next_range(position);
    default:
      record.result = static_cast<int32_t>(reply.get_integer());
      if (record.result < 0 || (record.is_write() && record.result > 1)) {
        throw std::runtime_error("integer reply out of range: " + to_string(reply.integer));
      }
  }
}

Outcome classify_error(std::string_view error) {
  switch (client::parse_error_code(error)) {
    case client::ErrorCode::Unavailable:
    case client::ErrorCode::Overloaded:
    case client::ErrorCode::Full:
      return Outcome::Refused;
    case client::ErrorCode::Indeterminate:
      return Outcome::Indeterminate;
    default:
      return Outcome::Invalid;
  }
}

}  // namespace

Command build_command(const Record& record, const ScanPosition& position) {
  const DataSet& data = get_data_set();
  if (record.is_list_read()) {
    return build_list_command(record, data.lists[record.subject], position.cursor);
  }
  const Register& item = data.registers[record.subject];
  return item.is_key() ? build_key_command(record, item) : build_edge_command(record, item);
}

void store_reply(const Reply& reply, Record& record, ScanPosition& position) {
  if (reply.type == ReplyType::Error) {
    const Command condition = format_condition(record);
    record.is_rejected = record.condition > WriteCondition::IfAbsent &&
                         reply.text.starts_with("REJECTED " + condition.front());
    record.outcome = record.is_rejected ? Outcome::Succeeded : classify_error(reply.text);
    record.error = reply.text;
    return;
  }
  try {
    store_results(reply, record, position);
    record.outcome = Outcome::Succeeded;
  } catch (const std::exception& error) {
    record.outcome = Outcome::Invalid;
    record.error = error.what();
  }
}

Command build_bulk_command(std::span<const Record> records) {
  ByteBuffer edges;
  for (const Record& record : records) {
    const Register& edge = get_data_set().registers[record.subject];
    for (const uint64_t value : {edge.source, edge.target, record.value}) edges.append_value(value);
  }
  return {"EDGE.ADDMANY", "follow", std::string(edges.view())};
}

void store_bulk_reply(const Reply& reply, std::span<Record> records) {
  const int64_t edge_count = std::ssize(records);
  for (Record& record : records) {
    if (reply.type == ReplyType::Error) {
      // A refused command may have been applied in part.
      const bool is_valid = classify_error(reply.text) != Outcome::Invalid;
      record.outcome = is_valid ? Outcome::Indeterminate : Outcome::Invalid;
      record.error = reply.text;
    } else if (reply.type != ReplyType::Integer || reply.integer < 0 ||
               reply.integer > edge_count) {
      record.outcome = Outcome::Invalid;
      record.error = "expected an integer of at most " + to_string(edge_count);
    } else if (reply.integer != 0) {
      record.result = reply.integer == edge_count ? 1 : unknown_bulk_result;
    }
  }
}

}  // namespace hivegraph::faults
