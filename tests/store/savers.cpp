#include "savers.h"

#include <future>

#include "base/core/backoff.h"

namespace kvod::store {

// Its n-th save is of frame n, and each session's first is a bookmark.
class Savers::Box {
 public:
  Box(Savers& all, std::size_t index, Time start)
      : all_(all),
        viewing_{SubscriberId{all.size_.first_box + index + 1}, TitleId{1}},
        home_(index),
        timer_(all.loop_, [this](Time now) { ask(now); }) {
    timer_.set(start);
  }

  void reboot_soon() { session_wanted_ = session_ + 1; }
  bool has_rebooted() const {
    return session_ > session_wanted_ || (session_ == session_wanted_ && recalled_);
  }

 private:
  static constexpr std::uint64_t kSavesForAReport = SessionReport::kEvery / 10s;

  void ask(Time now) {
    if (tries_ == 0) asked_ = now;
    const int repeats = static_cast<int>(tries_++);
    const bool is_real = all_.size_.evening.has_value();
    const bool is_relayed = is_real && repeats >= 2 && repeats % 2 == 0;
    const std::size_t turn = is_real ? (is_relayed ? 1 : 0) : repeats;
    SessionStore& node = *all_.nodes_[(home_ + turn) % all_.nodes_.size()];
    const Backoff backoff = Backoff{100ms, 2s}.beyond(repeats == 0 ? answer_time_ : 0s);
    timer_.set(now + (is_real ? backoff.wait(repeats, all_.random_) : 500ms));
    if (!recalled_) {
      return node.recall(viewing_, 0, [this, request = request_](Time at, const auto& got) {
        if (request == request_) recalled(at, got);
      });
    }
    const Save save{.viewing = viewing_,
                    .session = session_,
                    .sequence = static_cast<std::uint64_t>(frame_),
                    .kind = bookmarking() ? Save::Kind::kBookmark : Save::Kind::kPosition,
                    .frame = frame_,
                    .date = Date(frame_ * 1ms),
                    .is_relayed = is_relayed};
    node.save(save, [this, request = request_](Time at, SaveOutcome outcome) {
      if (request == request_) saved(at, outcome);
    });
  }

  void recalled(Time now, const Recalled& got) {
    all_.tally_.recall_waits.push_back(to_seconds(now - asked_));
    all_.tally_.lost += got.places.frame() == position_ && got.bookmarks == bookmarks_ ? 0 : 1;
    recalled_ = true;
    saves_ = 0;
    began_ = date_now();
    go_on(now);
  }

  void saved(Time now, SaveOutcome outcome) {
    all_.tally_.save_waits.push_back(to_seconds(now - asked_));
    all_.tally_.lost += outcome != SaveOutcome::kCommitted ? 1 : 0;
    bookmarking() ? bookmarks_.push_back(frame_) : void(position_ = frame_);
    ++frame_;
    ++saves_;
    const bool reboots = (frame_ + home_) % all_.size_.reboot_every == 0 ||
                         (session_ < session_wanted_ && saves_ > 1);
    if (all_.size_.reports && (reboots || (frame_ + home_) % kSavesForAReport == 0)) {
      report(reboots ? SessionEnd::kQuit : SessionEnd::kNotYet);
    }
    if (reboots) {
      recalled_ = false;
      ++session_;
    }
    go_on(asked_ + all_.size_.save_every);
  }

  void report(SessionEnd end) {
    const Date date = date_now();
    const auto node = static_cast<std::uint32_t>(home_ % all_.nodes_.size());
    const SessionReport report{
        .name = {viewing_.subscriber, session_, began_},
        .title = "A film of the evening",
        .film_id = "PROVIDER.com/TITL0000000000000001",
        .age = date - began_,
        .watched = date - began_,
        .end = end,
        .sent_by_stay = {{began_, date - began_}},
        .presence = {
            .opened = began_, .node = AccessId{node}, .arrived = began_, .play = {{began_, date}}}};
    all_.nodes_[node]->report(report, [this](Time) { ++all_.tally_.reports; });
  }

  void go_on(Time when) {
    answer_time_ = std::min<Duration>(io::Loop::now() - asked_, 1s);
    ++request_;
    tries_ = 0;
    timer_.set(when);
  }

  bool bookmarking() const { return saves_ == 0 && bookmarks_.size() < kMaxBookmarks; }

  Savers& all_;
  Viewing viewing_;
  std::size_t home_;
  io::Timer timer_;
  std::uint64_t session_ = 1;
  std::uint64_t session_wanted_ = 0;
  bool recalled_ = false;
  std::uint64_t saves_ = 0;
  FrameIndex frame_ = 1;
  std::uint64_t request_ = 0;
  std::size_t tries_ = 0;
  Date began_;
  Time asked_;
  Duration answer_time_{};
  std::optional<FrameIndex> position_;  // as acknowledged
  std::vector<FrameIndex> bookmarks_;
};

Savers::Savers(const StoreConfig& config, Size size) : size_(size) {
  while (nodes_.size() < size.nodes) {
    nodes_.push_back(std::make_unique<EtcdSessionStore>(config, loop_.poster()));
  }
  const Time now = io::Loop::now();
  for (std::size_t index = 0; index < size.boxes; ++index) {
    const Duration offset = size.evening
                                ? to_duration(random_.between(0, to_seconds(*size.evening)))
                                : Duration(size.save_every.count() * index / size.boxes);
    boxes_.push_back(std::make_unique<Box>(*this, index, now + offset));
  }
  thread_ = std::thread([this] { loop_.run(); });
}

Savers::~Savers() {
  loop_.post([this](Time) { loop_.stop(); });
  thread_.join();
}

template <typename Task>
auto Savers::on_loop(Task task) {
  const auto packaged = std::make_shared<std::packaged_task<decltype(task())()>>(task);
  auto result = packaged->get_future();
  loop_.post([packaged](Time) { (*packaged)(); });
  return result.get();
}

void Savers::reboot_all() {
  on_loop([this] { std::ranges::for_each(boxes_, &Box::reboot_soon); });
}

void Savers::await_rebooted() {
  await([this] {
    return on_loop([this] { return std::ranges::all_of(boxes_, &Box::has_rebooted); });
  });
}

void Savers::set_pace(Duration save_every) {
  on_loop([&] { size_.save_every = save_every; });
}

Savers::Tally Savers::take_tally() {
  return on_loop([this] { return std::exchange(tally_, {}); });
}

std::string summarize(std::vector<Seconds> waits) {
  if (waits.empty()) return "none";
  std::ranges::sort(waits);
  return fmt::format("{:4.0f} {:5.0f} {:5.0f}", 1e3 * waits[waits.size() / 2],
                     1e3 * waits[waits.size() * 99 / 100], 1e3 * waits.back());
}

}  // namespace kvod::store
