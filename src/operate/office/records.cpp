#include "operate/office/records.h"

#include "base/core/time.h"
#include "operate/office/json.h"

namespace kvod::store {
NLOHMANN_JSON_SERIALIZE_ENUM(SessionEnd, {{SessionEnd::kLost, "lost"},
                                          {SessionEnd::kSuspended, "lost"},
                                          {SessionEnd::kQuit, "quit"},
                                          {SessionEnd::kEnd, "end"},
                                          {SessionEnd::kDisplaced, "displaced"},
                                          {SessionEnd::kBlocked, "blocked"},
                                          {SessionEnd::kNotAllowed, "not_allowed"}})
}  // namespace kvod::store

namespace kvod::office {
namespace {

void write_figures(const store::SessionReport& record, fmt::memory_buffer& text) {
  const auto json = [](const nlohmann::json& value) {
    return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  };
  const auto out = std::back_inserter(text);
  fmt::format_to(out, R"("screen":{},"title":{},"began":"{}","ended":"{}")", record.screen,
                 json(record.title), iso_date(record.name.began), iso_date(record.date()));
  if (!record.film_id.empty()) {
    fmt::format_to(out, R"(,"film_id":{},"hub":{},"sent_s":{:.3f})", json(record.film_id),
                   json(record.hub), to_seconds(record.sent()));
  }
  if (record.watched) fmt::format_to(out, R"(,"watched_s":{:.3f})", to_seconds(*record.watched));
  if (record.missing.count() > 0) {
    fmt::format_to(out, R"(,"missing_s":{:.3f})", to_seconds(record.missing));
  }
  if (record.stalls) fmt::format_to(out, R"(,"stalls":{})", *record.stalls);
  fmt::format_to(out, R"(,"gap_frames":{},"reason":{},"session":"{:016x}"}})", record.gap_frames,
                 json(record.end), record.name.number);
}

}  // namespace

void write_record(const store::SessionReport& record, fmt::memory_buffer& text) {
  fmt::format_to(std::back_inserter(text), R"({{"subscriber":{},)", raw(record.name.subscriber));
  write_figures(record, text);
}

void write_record(const store::Bill::Issue& issue, fmt::memory_buffer& text) {
  const store::SessionReport& record = issue.figures.value();
  const auto& [subscriber, number, began] = record.name;
  fmt::format_to(std::back_inserter(text),
                 R"({{"id":"{0}-{1:016x}-{2}","version":{3},"subscriber":"{0}",)", raw(subscriber),
                 number, began.time_since_epoch().count(), issue.version);
  write_figures(record, text);
}

}  // namespace kvod::office
