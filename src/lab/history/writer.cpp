#include "lab/history/writer.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/os/write_error.h"

namespace kvod::lab::history {
namespace {

std::string quote(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <typename Number>
std::string or_null(const std::optional<Number>& number) {
  return number ? fmt::to_string(*number) : "null";
}

// Appends each event's name and fields. Lines are formatted rather than built as JSON values
// because the threads that write them are also playing films in real time.
class Fields {
 public:
  explicit Fields(std::string& line) : out_(line) {}

  void operator()(const Open& open) {
    add(R"("open","title":{},"frame":{},"line_loss":{:.6g})", quote(open.title),
        or_null(open.frame), open.line_loss);
    add(R"(,"round_trip_ms":{:.6g})", open.round_trip * 1000);
    if (!open.multicast) add(R"(,"multicast":false)");
    if (open.line_streams) add(R"(,"line_streams":{})", *open.line_streams);
    if (open.service_group) add(R"(,"service_group":{})", *open.service_group);
    if (open.lies) add(R"(,"lies":true)");
    if (!open.verifies) add(R"(,"verifies":false)");
    if (open.title_id) add(R"(,"title_id":{})", *open.title_id);
    if (const std::optional<Timeline>& film = open.timeline) {
      add(R"(,"film_frames":{},"key_every":{},"rate_num":{},"rate_den":{})", film->extent.end,
          film->frames_per_block, film->rate_num, film->rate_den);
      if (film->extent.live_since) add(R"(,"began_s":{:.3f})", -film->on_air(Date{}));
    }
    if (open.live_frame) add(R"(,"live_frame":{})", *open.live_frame);
  }
  void operator()(const Admitted& admitted) {
    add(R"("admitted","frame":{},"bookmarks":[{}],"node":"access:{}")", or_null(admitted.frame),
        fmt::join(admitted.bookmarks, ","), admitted.node);
  }
  void operator()(const Refused& refused) {
    add(R"("refused","reason":{})", quote(refused.reason));
    if (refused.at_door) add(R"(,"at_door":true)");
  }
  void operator()(const Command& command) {
    add(R"("command","id":{},"kind":"{}","frame":{},"speed":{})", command.id,
        kCommandKinds[raw(command.kind)], or_null(command.frame), command.speed);
    if (command.live_frame) add(R"(,"live_frame":{})", *command.live_frame);
  }
  void operator()(const Effect& effect) { add(R"("effect","id":{})", effect.id); }
  void operator()(const Frames& run) {
    add(R"("frames","first":{},"last":{},"count":{},"t_last":{:.6f},"intact":{})", run.first,
        run.last, run.count, run.t_last, run.intact);
  }
  void operator()(const Gap& gap) {
    add(R"("gap","first":{},"count":{},"reason":{})", gap.first, gap.count, quote(gap.reason));
  }
  void operator()(const Stall& stall) {
    add(R"("stall","frame":{},"ms":{:.3f})", stall.frame, stall.ms);
  }
  void operator()(const Interrupted&) { add(R"("interrupted")"); }
  void operator()(const Save& save) {
    add(R"("save","id":{},"frame":{},"kind":"{}")", save.id, save.frame,
        save.bookmark ? "bookmark" : "position");
  }
  void operator()(const Saved& saved) { add(R"("saved","id":{})", saved.id); }
  void operator()(const Moved& moved) { add(R"("moved","node":"access:{}")", moved.node); }
  void operator()(const Close& close) {
    add(R"("close","reason":"{}")", kCloseReasons[raw(close.reason)]);
  }
  void operator()(const BoxUsage& box) {
    add(R"("box_usage","buffer_s":{:.3f},"line_overruns":{})", box.buffer, box.line_overruns);
    if (box.memory) add(R"(,"memory_s":{})", *box.memory);
    if (!box.joins.empty()) add(R"(,"joins_at":[{:.3f}])", fmt::join(box.joins, ","));
  }

  template <typename... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(out_), format, std::forward<Args>(args)...);
  }

 private:
  std::string& out_;
};

}  // namespace

Writer::Writer(const std::filesystem::path& dir, const std::string& name)
    : path_(dir / "history" / (name + ".jsonl")) {
  create_directories(path_.parent_path());
  file_.open(path_);
  flush();
}

void Writer::write(Seconds t, ViewerNumber viewer, const Event& event) {
  Fields fields(line_);
  fields.add(R"({{"t":{:.6f},"viewer":{},"event":)", t, viewer);
  std::visit(fields, event);
  end_line();
}

void Writer::write(const Fault& fault) {
  Fields fields(line_);
  fields.add(R"({{"t":{:.6f},"viewer":null,"event":"{}","kind":{},"target":"{}")", fault.t,
             fault.healed ? "healed" : "fault", quote(fault.kind), fault.target.to_string());
  if (fault.from) fields.add(R"(,"from":"{}")", group_name(*fault.from));
  if (fault.intake) fields.add(R"(,"intake":{})", *fault.intake);
  if (!fault.refilled.empty()) {
    fields.add(R"(,"titles":[{}],"refilled_at":[{:.6f}])",
               fmt::join(std::views::keys(fault.refilled), ","),
               fmt::join(std::views::values(fault.refilled), ","));
  }
  end_line();
}

void Writer::write(const Usage& usage) {
  Fields fields(line_);
  fields.add(R"({{"t":{:.6f},"viewer":null,"event":"usage","node":"{}",)", usage.t,
             usage.node.to_string());
  fields.add(R"("streams":{:.4f},"buffer_s":{:.3f})", usage.streams, usage.buffer);
  if (usage.interaction_streams > 0) {
    fields.add(R"(,"interaction_streams":{:.4f})", usage.interaction_streams);
  }
  if (usage.repair_streams > 0) fields.add(R"(,"repair_streams":{:.4f})", usage.repair_streams);
  if (usage.feedback) fields.add(R"(,"feedback":{})", *usage.feedback);
  if (usage.cpu_cores) fields.add(R"(,"cpu_cores":{:.4f})", *usage.cpu_cores);
  if (usage.busiest_thread > 0) fields.add(R"(,"busiest_thread":{:.4f})", usage.busiest_thread);
  if (usage.cores > 0) fields.add(R"(,"cores":{})", usage.cores);
  if (usage.reserved) fields.add(R"(,"reserved":{:.4f})", *usage.reserved);
  if (usage.room) fields.add(R"(,"room":{:.2f})", *usage.room);
  if (usage.turn_ms > 0) fields.add(R"(,"turn_ms":{:.2f})", usage.turn_ms);
  if (usage.filling > 0) fields.add(R"(,"filling":{:.2f})", usage.filling);
  if (usage.lacks_time) fields.add(R"(,"lacks_time":true)");
  if (usage.titles) fields.add(R"(,"titles":[{}])", fmt::join(*usage.titles, ","));
  if (usage.groups) fields.add(R"(,"groups":{})", *usage.groups);
  if (usage.joins) fields.add(R"(,"joins":{})", *usage.joins);
  if (usage.flash_read_streams + usage.flash_written > 0) {
    fields.add(R"(,"flash_read_streams":{:.4f},"flash_written_s":{:.3f})", usage.flash_read_streams,
               usage.flash_written);
  }
  if (usage.merges + usage.merges_failed + usage.merge_times.size() > 0) {
    fields.add(R"(,"merges":{},"merges_failed":{},"merge_s":[{:.3f}])", usage.merges,
               usage.merges_failed, fmt::join(usage.merge_times, ","));
  }
  end_line();
}

void Writer::write(const ServiceGroupLoad& load) {
  Fields(line_).add(
      R"({{"t":{:.6f},"viewer":null,"event":"load","service_group":{},"streams":{:.4f})", load.t,
      load.group, load.streams);
  end_line();
}

void Writer::flush() {
  if (!file_.flush()) os::cannot_write(path_.string());
}

void Writer::end_line() {
  line_ += "}\n";
  if (!(file_ << line_)) os::cannot_write(path_.string());
  line_.clear();
}

}  // namespace kvod::lab::history
