#include "operate/daemon/json_log.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace kvod::daemon {
namespace {

constexpr std::size_t kQueuedLines = 1024;

class QuotedMessage final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&,
              spdlog::memory_buf_t& out) override {
    const nlohmann::json text = std::string(message.payload.begin(), message.payload.end());
    out.append(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

}  // namespace

JsonLog::JsonLog(const std::string& node)
    : writer_(std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1)) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","node":"%n","message":%*})");
  auto sink = std::make_shared<spdlog::sinks::stderr_sink_mt>();
  sink->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      node, sink, writer_, spdlog::async_overflow_policy::overrun_oldest));
}

JsonLog::~JsonLog() {
  const std::shared_ptr<spdlog::logger> queued = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(queued->name(), queued->sinks()[0]));
}

}  // namespace kvod::daemon
