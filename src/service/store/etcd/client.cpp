#include "service/store/etcd/client.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <random>

#include "service/store/etcd/claims.h"
#include "service/store/etcd/kv_codec.h"
#include "service/store/etcd/level_keys.h"
#include "service/store/etcd/under_deed.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Data = GuardReport::Data;

// A paused member, and a follower whose leader is gone, fail only by silence. The deadline is
// short to get past them, and grows so that a store that is merely slow still serves.
constexpr Duration kShortestDeadline = 300ms;
constexpr Duration kLongestDeadline = 5s;
constexpr Duration kTimeForEachByte = 6us;  // a busy member applies about 500 KB a second
constexpr Duration kRestBetweenRounds = 50ms;
constexpr Duration kUsualVerdictAge = 10s;  // each asking costs the guard a handshake
constexpr Duration kVerdictAgeInDoubt = 1s;
constexpr Duration kRestIfUnchecked = 50ms;  // spares the guard a flood of handshakes

constexpr std::string_view kTransactionPath = "/v3/kv/txn";

constexpr Duration kWatchSilence = 3s;  // members report progress every second
constexpr Duration kMostWatchLag = 3s;
constexpr Duration kMostBetweenMessages = 2s;  // a change takes the place of the next notice
constexpr Duration kLongestPause = 30s;        // well within the time that old values are kept
constexpr Duration kBetweenGoals = 1s;
constexpr Duration kGoalGrowsOld = 2500ms;  // a node reads the store every 2 s in any case
// A page has as many keys as would have made the one before it this large.
constexpr std::size_t kPageBytes = 1 << 20;
constexpr std::size_t kFewestInAPage = 64;
constexpr std::size_t kInTheFirstPage = 300;
constexpr std::size_t kMostInAPage = 2000;

std::size_t size_of_next_page(const std::vector<Entry>& page) {
  std::size_t bytes = 1;
  for (const Entry& entry : page) bytes += entry.value.size();
  return std::clamp(page.size() * kPageBytes / bytes, kFewestInAPage, kMostInAPage);
}

// For each page etcd walks its index to the end of the range, whatever the limit. So a large
// catalog is read in parts of about a page, cut by the first two digits of the films' keys. Returns
// where the parts of this range end, the last first.
std::vector<std::string> ends_of_parts(const std::string& from, const std::string& until,
                                       std::size_t keys_left) {
  constexpr std::size_t kPrefixes = 256;
  std::vector ends{until};
  const std::size_t step = 1 + kPrefixes * kMostInAPage / (keys_left + 1);
  for (std::size_t prefix = step; prefix < kPrefixes; prefix += step) {
    std::string end = fmt::format("{}{:02x}", keys::kFilms, prefix);
    if (from < end && end < until) ends.push_back(std::move(end));
  }
  std::ranges::reverse(ends.begin() + 1, ends.end());
  return ends;
}

// A member's notices of progress come from a timer, whatever it has applied. So a watch is fresh
// only while it keeps reaching revisions that were read from the store. One that lags is dropped
// long before a compaction can overtake it, after which etcd before 3.4.36 would skip events.
class Freshness {
 public:
  Freshness(Client store, std::shared_ptr<const LatestRevision> latest)
      : store_(std::move(store)), latest_(std::move(latest)) {}

  // Throws Unanswered if the watch, which has passed on all up to `revision`, is stale.
  void check(std::int64_t revision) {
    const Time now = Clock::now();
    const Duration passed = now - std::exchange(checked_, now);
    waited_ += std::min(passed, kMostBetweenMessages);
    if (passed > kLongestPause || (revision < goal_ && waited_ > kMostWatchLag)) {
      throw Unanswered("a watch lags the store");
    }
    if (revision < goal_ || waited_ < kBetweenGoals) return;
    if (now > latest_->get().asked + kGoalGrowsOld) {
      store_.call(kTransactionPath, {{"success", Json::array({get(one_key("none"))})}});
    }
    goal_ = latest_->get().revision;
    waited_ = {};
  }

 private:
  Client store_;
  std::shared_ptr<const LatestRevision> latest_;
  Time checked_ = Clock::now();
  Duration waited_{};  // since the goal was set, but for time in which this process did not run
  std::int64_t goal_ = 0;
};

}  // namespace

Client::Deadline::Deadline() : length_(kShortestDeadline) {}

Duration Client::Deadline::for_bytes(std::size_t bytes) const {
  return length_ + static_cast<std::int64_t>(bytes) * kTimeForEachByte;
}

void Client::Deadline::answered_in(Duration taken) {
  length_ = std::clamp(3 * taken, kShortestDeadline, kLongestDeadline);
}

void Client::Deadline::lengthen() { length_ = std::min(2 * length_, kLongestDeadline); }

Client::Client(const StoreConfig& config, Duration patience, std::stop_token stop)
    : config_(config),
      ranking_(config.members.size()),
      patience_(patience),
      stop_(std::move(stop)) {
  ensure(!config.members.empty(), "a store has members");
  for (std::size_t i = 0; i < config.members.size(); ++i) members_.emplace_back(config, i, stop_);
  current_ = std::random_device()() % members_.size();  // spreads the work of decoding JSON
  witness_ = (current_ + 1) % members_.size();
}

Client Client::of_member(const StoreConfig& config, std::size_t member, Duration patience,
                         std::stop_token stop) {
  Client client(config, patience, std::move(stop));
  client.current_ = member;
  client.pinned_ = true;
  return client;
}

void Client::move_on() {
  if (pinned_) return;
  const Time now = Clock::now();
  ranking_.failed(current_, now);
  current_ = ranking_.best_but(current_, now);
}

void Client::choose_member() {
  if (pinned_) return;
  const Time now = Clock::now();
  current_ = ranking_.keep_or_replace(current_, ranking_.best_but(current_, now), now);
}

void Client::choose_witness() {
  const Time now = Clock::now();
  const std::size_t best = ranking_.best_but(current_, now);
  witness_ = witness_ == current_ ? best : ranking_.keep_or_replace(witness_, best, now);
}

void Client::check_soundness() {
  MemberLink& member = members_[current_];
  if (pinned_ || member.data(kUsualVerdictAge) == Data::kSound) return;
  member.forget_verdict();
  rest(stop_, kRestIfUnchecked);
  throw Unanswered("{}: its data has not been found sound", member.address().to_string());
}

template <typename Ask>
auto Client::call_until(Time give_up, std::size_t bytes, const Ask& ask) {
  choose_member();
  for (std::size_t tries = 1;; ++tries) {
    const Time sent = Clock::now();
    const Duration allowed = deadline_.for_bytes(bytes);
    try {
      auto answer = ask(members_[current_], allowed);
      const Time now = Clock::now();
      deadline_.answered_in(now - sent);
      ranking_.answered(current_, now, now - sent);
      silences_ = 0;
      check_soundness();
      return answer;
    } catch (const Unanswered& failure) {
      move_on();
      const Time now = Clock::now();
      if (now - sent >= allowed && ++silences_ % members_.size() == 0) deadline_.lengthen();
      const bool round_over = tries % members_.size() == 0;
      if (now >= give_up || !rest(stop_, round_over ? kRestBetweenRounds : 0ms)) {
        throw Unanswered("the store does not answer ({})", failure.what());
      }
    }
  }
}

kv::TransactionResult Client::transact_until(Time give_up, const kv::Transaction& request) {
  const Time asked = Clock::now();
  kv::TransactionResult answer = call_until(
      give_up, request.ByteSizeLong(),
      [&](MemberLink& member, Duration allowed) { return member.transact(request, allowed); });
  // A member answers a serializable read from what it has, however far behind that is.
  const auto is_serializable = [](const kv::Operation& one) { return one.range().serializable(); };
  if (std::ranges::none_of(request.success(), is_serializable)) {
    config_.latest_revision->hear({asked, answer.header().revision()});
  }
  return answer;
}

kv::TransactionResult Client::ask_one_member(const kv::Transaction& request) {
  return transact_until(Clock::now() + patience_, request);
}

Json Client::call(std::string_view path, const Json& request) {
  if (path == kTransactionPath) return to_gateway_spelling(ask_one_member(to_transaction(request)));
  const std::string body = request.dump();
  return call_until(
      Clock::now() + patience_, body.size(),
      [&](MemberLink& member, Duration allowed) { return member.post(path, body, allowed); });
}

kv::TransactionResult Client::transact(const kv::Transaction& request) {
  const std::size_t bytes = request.ByteSizeLong();
  const Time give_up = Clock::now() + patience_;
  const auto may_go_on = [&] { return Clock::now() < give_up && rest(stop_, kRestBetweenRounds); };
  do {
    kv::TransactionResult answer = transact_until(give_up, request);
    if (pinned_ || members_.size() == 1) return answer;
    const Claims claims(request, answer);
    if (claims.empty()) return answer;
    Word word = seek_second_word(claims, bytes);
    while (word == Word::kSilence && may_go_on()) word = seek_second_word(claims, bytes);
    if (word == Word::kConfirmed) return answer;
    move_on();
  } while (may_go_on());
  throw Unanswered("the store does not answer (no two members give the same answer)");
}

// Nine times in ten the member has the revision already, which spares a round of Raft's messages.
bool Client::bears_out(std::size_t member, const Claims& claims, Duration allowed) {
  for (const auto asked : {Claims::Asked::kAtOnce, Claims::Asked::kOnceCaughtUp}) {
    try {
      std::vector<kv::TransactionResult> answers;
      for (const kv::Transaction& reads : claims.questions(asked)) {
        answers.push_back(members_[member].transact(reads, allowed));
      }
      return claims.are_borne_out_by(answers);
    } catch (const Unanswered&) {
      throw;
    } catch (const Error&) {
      continue;  // it does not have the revision
    }
  }
  return false;
}

Client::Word Client::seek_second_word(const Claims& claims, std::size_t bytes) {
  const Duration allowed = std::max(witness_deadline_.for_bytes(bytes), deadline_.for_bytes(bytes));
  bool denied = false;
  bool too_slow = false;
  choose_witness();
  for (std::size_t turn = 0; turn < members_.size(); ++turn) {
    const std::size_t other = (witness_ + turn) % members_.size();
    if (other == current_) continue;
    const Time sent = Clock::now();
    bool agrees = false;
    try {
      agrees = bears_out(other, claims, allowed);
      witness_deadline_.answered_in(Clock::now() - sent);
    } catch (const Unanswered&) {
      too_slow |= Clock::now() - sent >= allowed;
      ranking_.failed(other, Clock::now());
      continue;
    }
    const Time answered = Clock::now();
    const Data data = members_[other].data(agrees ? kUsualVerdictAge : kVerdictAgeInDoubt);
    if (data == Data::kDamaged) {
      // With one bad disk known, the other is believed, or a third member's absence would stop all.
      const bool sound = members_[current_].data(kVerdictAgeInDoubt) == Data::kSound;
      return sound ? Word::kConfirmed : Word::kDenied;
    }
    if (data == Data::kDisputed) {
      members_[other].forget_verdict();
      continue;
    }
    if (agrees && (!denied || data == Data::kSound)) {
      witness_ = other;
      if (data == Data::kSound) ranking_.answered(other, answered, answered - sent);
      return Word::kConfirmed;
    }
    denied = true;
    for (const std::size_t member : {current_, other}) members_[member].raise_doubt();
  }
  if (too_slow) witness_deadline_.lengthen();
  return denied ? Word::kDenied : Word::kSilence;
}

// Before 3.4.42, a leader that was paused or deposed can answer a mere read from the past. An erase
// of nothing, even in a branch that is not taken, makes this a write, which is ordered by the log.
kv::TransactionResult Client::transact_under_deed(kv::Transaction& request, Path path) {
  ensure(request.compare().empty() && request.failure().empty(), "a commit has no conditions");
  if (deed_) put_under_deed(request, *deed_);
  if (path == Path::kThroughLog) request.add_failure()->mutable_erase()->set_key("none");
  const int of_the_deed = request.compare_size();
  for (const Time give_up = Clock::now() + patience_;;) {
    put_under_level(request, std::max(level_, known_level()));
    kv::TransactionResult answer = transact(request);
    if (answer.succeeded()) note_that_the_store_admits_us();
    if (answer.succeeded() || (deed_ && !still_has(answer, *deed_))) {
      if (deed_) settle_under_deed(request, answer, *deed_);
      return answer;
    }
    // The request did nothing, and a program reads what its older level writes. So it goes again
    // as it is, and the caller sees no failure.
    const Level before = level_;
    catch_up_with_level();
    if (level_ == before) {
      move_on();
      if (Clock::now() >= give_up) throw Unanswered("the store's members differ about its level");
    }
    request.mutable_compare()->DeleteSubrange(of_the_deed, request.compare_size() - of_the_deed);
  }
}

// Group 0 is raised last, and older keys go later still. So either shows that all are fenced.
void Client::catch_up_with_level() {
  const kv::Transaction read =
      to_transaction({{"success", Json::array({get(keys_under(kLevelKeys))})}});
  const Json answer = to_gateway_spelling(transact(read));
  const LevelMarks marks = marks_in(entries_in(answer.at("responses").at(0).at("response_range")));
  if (marks.empty()) return;
  require_supported(marks.back(), "the store");
  require_supported(marks.front(), "some of the store's data");
  level_ = marks.back().level;
  if (config_.group == 0 || marks.size() == 1) learn_level(marks.back());
}

kv::TransactionResult Client::commit_message(kv::Transaction& request) {
  return transact_under_deed(request, Path::kThroughLog);
}

kv::TransactionResult Client::look_up_message(kv::Transaction& request) {
  return transact_under_deed(request, Path::kPastLog);
}

Client::Committed Client::commit(std::vector<Json> operations) {
  kv::Transaction request = to_transaction({{"success", std::move(operations)}});
  const kv::TransactionResult answer = commit_message(request);
  return {std::move(to_gateway_spelling(answer)["responses"]), answer.header().revision()};
}

Json Client::look_up(std::vector<Json> reads) {
  kv::Transaction request = to_transaction({{"success", std::move(reads)}});
  return std::move(to_gateway_spelling(look_up_message(request))["responses"]);
}

std::optional<Entry> Client::read(std::string_view key) {
  return found(commit({get(one_key(key))}).results.at(0));
}

std::int64_t Client::scan_range(Json request, std::int64_t revision,
                                const std::function<void(Entry)>& visit) {
  request["limit"] = kInTheFirstPage;
  std::vector<std::string> ends;
  while (true) {
    request["revision"] = std::to_string(revision);
    Json page;
    if (revision == 0) {
      Committed first = commit({get(request)});
      page = std::move(first.results.at(0).at("response_range"));
      revision = first.revision;
    } else {
      page = std::move(look_up({get(request)}).at(0).at("response_range"));
    }
    std::vector<Entry> entries = entries_in(page);
    std::string from = entries.empty() ? bytes_in(request, "key") : entries.back().key + '\0';
    if (ends.empty()) {
      ends = ends_of_parts(from, bytes_in(request, "range_end"), number_in(page, "count"));
    }
    if (!entries.empty()) request["limit"] = size_of_next_page(entries);
    for (Entry& entry : entries) visit(std::move(entry));
    if (!page.value("more", false)) {
      if (bytes_in(request, "range_end") == ends.front()) return revision;
      from = std::move(ends.back());
      ends.pop_back();
    }
    request.update(keys_between(from, ends.back()));
  }
}

std::vector<Entry> Client::read_all(Json range) {
  std::vector<Entry> entries;
  scan_range(std::move(range), 0, [&](Entry entry) { entries.push_back(std::move(entry)); });
  return entries;
}

void Client::watch(std::string_view prefix, WatchCursor& cursor,
                   const std::function<void(std::vector<Entry>)>& on_changes, Time until) {
  Json request = keys_under(prefix);
  request["start_revision"] = std::to_string(cursor.resume_after() + 1);
  request["progress_notify"] = true;
  std::uint64_t term = 0;
  Freshness freshness(Client(config_, patience_, stop_), config_.latest_revision);
  MemberLink& member = members_[current_];
  const auto on_line = [&](std::string_view line) {
    const Json result = parse_answer(line).value("result", Json::object());
    if (result.value("canceled", false)) throw Error("the store ended a watch");
    std::vector<Entry> changes = cursor.advance(result);
    if (!changes.empty()) on_changes(std::move(changes));
    // A member joins, at a new address too, only with a change of leader.
    const Json header = result.value("header", Json::object());
    const std::uint64_t now = number_in(header, "raft_term");
    if (std::exchange(term, now) != now) member.forget_verdict();
    check_soundness();
    if (!result.value("created", false)) freshness.check(cursor.reached());
    return Clock::now() < until;
  };
  try {
    member.etcd().listen("/v3/watch", Json{{"create_request", request}}.dump(), kWatchSilence,
                         on_line);
  } catch (const Error&) {
    move_on();
    throw;
  }
}

// No group has a deed until all have started. A group 0 that has places and no deed was not made
// anew, so it goes on as the only one, and listing more groups stops no save.
Deed read_deed(Client& client, std::uint32_t group, std::size_t groups) {
  const absl::Cleanup hold_again = [&client, held = client.deed()] { client.hold(held); };
  client.hold(std::nullopt);
  const std::string stored = client.read(kDeedKey).value_or(Entry{}).value;
  const auto has_any_under = [&](std::string_view prefix) {
    Json range = keys_under(prefix);
    range.update({{"limit", 1}, {"keys_only", true}});
    return found(client.look_up({get(range)}).at(0)).has_value();
  };
  // etcd walks a whole range, so a large store is asked only for one slice.
  const bool was_alone = stored.empty() && group == 0 && groups > 1 &&
                         (has_any_under(keys::slice(0)) || has_any_under(keys::kViewings));
  return decode_deed(stored, group, was_alone ? 1 : groups);
}

}  // namespace kvod::store
