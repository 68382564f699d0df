#include "lab/history/reader.h"

#include <simdjson.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <future>
#include <mutex>
#include <span>
#include <thread>

#include "base/core/error.h"
#include "lab/history/facts.h"

namespace kvod::lab::history {
namespace {

// Bounds that keep a damaged line from overflowing a sum or sizing a table.
constexpr double kMostSeconds = 1e7;
constexpr std::int64_t kMostFrames = std::int64_t{1} << 40;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// One line's fields. A required one that is missing, or of the wrong type, throws Error.
class Fields {
 public:
  explicit Fields(simdjson::dom::object object) : object_(object) {}

  bool has(std::string_view key) const {
    const auto value = object_[key];
    return value.error() == simdjson::SUCCESS && !value.is_null();
  }
  template <typename Value>
  Value get(std::string_view key) const {
    return convert<Value>(object_[key], key);
  }
  template <typename Value>
  std::optional<Value> find(std::string_view key) const {
    return has(key) ? std::optional(get<Value>(key)) : std::nullopt;
  }
  template <typename Value>
  std::vector<Value> list(std::string_view key) const {
    std::vector<Value> values;
    if (!has(key)) return values;
    for (const auto item : get<simdjson::dom::array>(key)) {
      values.push_back(convert<Value>(item, key));
    }
    return values;
  }

  template <typename Number>
  Number within(std::string_view key, Number least, Number most) const {
    const auto value = get<Number>(key);
    if (value < least || value > most) throw Error("\"{}\" is out of range", key);
    return value;
  }
  Seconds time(std::string_view key) const { return within(key, -kMostSeconds, kMostSeconds); }
  FrameIndex frames(std::string_view key) const { return within(key, -kMostFrames, kMostFrames); }
  std::optional<FrameIndex> frame_or_null(std::string_view key = "frame") const {
    return has(key) ? std::optional(frames(key)) : std::nullopt;
  }

  // A string, or a number written out.
  std::string text(std::string_view key) const {
    if (!has(key)) return {};
    return object_[key].is_string() ? std::string(get<std::string_view>(key))
                                    : simdjson::to_string(object_[key].value());
  }
  template <typename Enum>
  Enum choice(std::string_view key, std::span<const std::string_view> names) const {
    const auto found = std::ranges::find(names, get<std::string_view>(key));
    if (found == names.end()) throw Error("unknown {} \"{}\"", key, text(key));
    return static_cast<Enum>(found - names.begin());
  }
  // A bare number is an access node.
  NodeName node(std::string_view key) const {
    const std::string name = text(key);
    const auto node = NodeName::parse(object_[key].is_number() ? "access:" + name : name);
    if (!node) throw Error("\"{}\" is not a node such as access:0", key);
    return *node;
  }

 private:
  template <typename Value>
  static Value convert(const auto& element, std::string_view key) {
    Value value{};
    if (element.get(value) != simdjson::SUCCESS) throw Error("\"{}\" is missing or wrong", key);
    return value;
  }

  simdjson::dom::object object_;
};

int read_service_group(const Fields& line) {
  return static_cast<int>(line.within<std::int64_t>("service_group", 0, 1 << 20));
}

Open read_open(const Fields& line) {
  Open open{line.text("title"), line.frame_or_null()};
  open.line_loss = line.find<double>("line_loss").value_or(0);
  open.round_trip = line.find<double>("round_trip_ms").value_or(0) / 1000;
  open.multicast = line.find<bool>("multicast").value_or(true);
  open.line_streams = line.find<double>("line_streams");
  if (line.has("service_group")) open.service_group = read_service_group(line);
  open.lies = line.find<bool>("lies").value_or(false);
  open.verifies = line.find<bool>("verifies").value_or(true);
  open.title_id = line.find<std::uint64_t>("title_id");
  open.live_frame = line.frame_or_null("live_frame");
  const auto small = [&](std::string_view key) {
    return static_cast<std::int32_t>(line.within<std::int64_t>(key, 1, 1 << 20));
  };
  if (line.has("film_frames")) {
    Extent extent{.end = line.frames("film_frames")};
    if (line.has("began_s")) extent.live_since = to_date(line.time("began_s"));
    open.timeline.emplace(
        Timeline{{small("key_every"), small("rate_num"), small("rate_den")}, extent});
  }
  return open;
}

std::optional<Event> read_event(std::string_view name, const Fields& line) {
  const auto id = [&] { return line.get<std::int64_t>("id"); };
  if (name == "frames") {
    return Frames{line.frames("first"), line.frames("last"), line.frames("count"),
                  line.time("t_last"), line.get<bool>("intact")};
  }
  if (name == "save") return Save{id(), line.frames("frame"), line.text("kind") == "bookmark"};
  if (name == "saved") return Saved{id()};
  if (name == "command") {
    return Command{id(), line.choice<Command::Kind>("kind", kCommandKinds), line.frame_or_null(),
                   line.has("speed") ? static_cast<int>(line.within("speed", -1e3, 1e3)) : 1,
                   line.frame_or_null("live_frame")};
  }
  if (name == "effect") return Effect{id()};
  if (name == "gap") return Gap{line.frames("first"), line.frames("count"), line.text("reason")};
  if (name == "stall") return Stall{line.frames("frame"), line.within("ms", 0.0, kMostSeconds)};
  if (name == "open") return read_open(line);
  if (name == "admitted") {
    return Admitted{line.frame_or_null(), line.list<FrameIndex>("bookmarks"),
                    line.node("node").index};
  }
  if (name == "refused") {
    return Refused{line.text("reason"), line.find<bool>("at_door").value_or(false)};
  }
  if (name == "interrupted") return Interrupted{};
  if (name == "moved") return Moved{line.node("node").index};
  if (name == "close") return Close{line.choice<Close::Reason>("reason", kCloseReasons)};
  if (name == "box_usage") {
    return BoxUsage{line.get<double>("buffer_s"), line.get<std::uint64_t>("line_overruns"),
                    line.find<double>("memory_s"), line.list<double>("joins_at")};
  }
  return std::nullopt;
}

Usage read_usage(Seconds t, const Fields& line) {
  return {.t = t,
          .node = line.node("node"),
          .streams = line.get<double>("streams"),
          .buffer = line.find<double>("buffer_s").value_or(0),
          .interaction_streams = line.find<double>("interaction_streams").value_or(0),
          .repair_streams = line.find<double>("repair_streams").value_or(0),
          .feedback = line.find<double>("feedback"),
          .cpu_cores = line.find<double>("cpu_cores"),
          .merges = line.find<std::uint64_t>("merges").value_or(0),
          .merges_failed = line.find<std::uint64_t>("merges_failed").value_or(0),
          .merge_times = line.list<double>("merge_s"),
          .reserved = line.find<double>("reserved"),
          .groups = line.find<double>("groups"),
          .joins = line.find<double>("joins"),
          .flash_read_streams = line.find<double>("flash_read_streams").value_or(0),
          .flash_written = line.find<double>("flash_written_s").value_or(0),
          .room = line.find<double>("room"),
          .filling = line.find<double>("filling").value_or(0),
          .titles =
              line.has("titles") ? std::optional(line.list<std::uint64_t>("titles")) : std::nullopt,
          .turn_ms = line.find<double>("turn_ms").value_or(0),
          .lacks_time = line.find<bool>("lacks_time").value_or(false),
          .busiest_thread = line.find<double>("busiest_thread").value_or(0),
          .cores = line.find<std::uint64_t>("cores").value_or(0)};
}

std::map<std::uint64_t, Seconds> read_refills(const Fields& line) {
  std::map<std::uint64_t, Seconds> refilled;
  if (!line.has("refilled_at")) return refilled;
  const auto titles = line.list<std::uint64_t>("titles");
  const auto times = line.list<double>("refilled_at");
  for (std::size_t at = 0; at < std::min(titles.size(), times.size()); ++at) {
    refilled[titles[at]] = times[at];
  }
  return refilled;
}

void add_line(const Fields& line, Recording& recording) {
  const Seconds t = line.time("t");
  const auto name = line.get<std::string_view>("event");
  recording.last_t = std::max(recording.last_t, t);
  if (const auto viewer = line.find<ViewerNumber>("viewer")) {
    if (std::optional<Event> event = read_event(name, line)) {
      recording.viewers[*viewer].push_back({t, *std::move(event)});
    }
  } else if (name == "usage") {
    recording.usage.push_back(read_usage(t, line));
  } else if (name == "load") {
    recording.loads.push_back({t, read_service_group(line), line.get<double>("streams")});
  } else if (name == "fault" || name == "healed") {
    recording.faults.push_back({t, name == "healed", line.text("kind"), line.node("target"),
                                parse_role(line.text("from")), read_refills(line),
                                line.find<double>("intake")});
  }
}

}  // namespace

Recording read_file(const std::filesystem::path& file) {
  std::ifstream in(file);
  Recording recording;
  simdjson::dom::parser parser;
  std::string text;
  for (std::size_t number = 1; std::getline(in, text); ++number) {
    if (number == 1 && text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    text.reserve(text.size() + simdjson::SIMDJSON_PADDING);
    try {
      simdjson::dom::object object;
      if (parser.parse(text).get(object) != simdjson::SUCCESS) throw Error("not a JSON object");
      add_line(Fields(object), recording);
    } catch (const Error& error) {
      throw UsageError("{}:{}: {}", file.string(), number, error.what());
    }
  }
  if (!in.eof()) throw UsageError("cannot read {}", file.string());
  for (auto& [viewer, lines] : recording.viewers) std::ranges::stable_sort(lines, {}, &Line::t);
  return recording;
}

void read_all(const std::filesystem::path& dir,
              const std::function<void(const Recording&)>& visit) {
  const std::vector<std::filesystem::path> files = files_in(dir / "history", ".jsonl");
  std::atomic<std::size_t> taken = 0;
  std::mutex mutex;
  std::map<ViewerNumber, std::size_t> file_of;
  const auto work = [&] {
    for (std::size_t next = taken++; next < files.size(); next = taken++) {
      const Recording recording = read_file(files[next]);
      for (const auto& [viewer, lines] : recording.viewers) {
        const std::scoped_lock lock(mutex);
        if (const auto [other, is_new] = file_of.emplace(viewer, next); !is_new) {
          throw UsageError("viewer {} is in both {} and {}", viewer, files[other->second].string(),
                           files[next].string());
        }
      }
      visit(recording);
    }
  };
  std::vector<std::future<void>> workers(
      std::min<std::size_t>(files.size(), std::max(1U, std::thread::hardware_concurrency())));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace kvod::lab::history
