#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/core/directory.h"
#include "protocol/auth/grant.h"
#include "protocol/transport/link/links.h"
#include "service/store/stored_grant.h"

namespace kvod::access {

// The servers that hold a title remember who is admitted to it. One of them knows before the box
// does, so no admission rests on one node alone, even while the store is out of reach.
class RegistryClient {
 public:
  // Whose answers a question waits for. Only all of them together can tell of a close. Only
  // the servers of other titles can tell that the screen has gone on to one of those.
  enum class Quorum : std::uint8_t { kOneWitness, kAllThatAreUp, kOfEveryTitle };

  enum class Verdict : std::uint8_t {
    kAdmitted,  // one of them says so
    kInDoubt,   // it was admitted, but none of them can say that the viewing is still open
    kStranger,  // all who answered deny it, or there is nobody to ask
    kUnheard,   // none of those who were asked has answered
  };
  // Called once, from `advance`. The grant is what `ask` has found, if the verdict is kAdmitted.
  using Done = std::function<void(Time, Verdict, const store::StoredGrant&)>;

  RegistryClient(const Directory& directory, transport::Links& links)
      : directory_(directory), links_(links) {}

  void tell_admitted(Time now, ScreenId screen, const auth::Grant& grant, Done done);
  // `left` is the date at which the viewing was opened, if its viewer has said goodbye.
  void tell_closed(ScreenId screen, TitleId title, std::uint64_t session,
                   std::optional<store::Date> left = {});
  void ask(Time now, ScreenId screen, TitleId title, Done done,
           Quorum quorum = Quorum::kOneWitness);
  bool reaches_a_holder(TitleId title) const;
  // Whether a server has told of a protection that this node has yet to read from the store.
  bool has_missed_protection(const Title& title) const;

  void hear(ServerId server, const wire::link::ViewingReply& reply);
  void lose(ServerId server);

  void advance(Time now);
  Time deadline() const;

 private:
  struct Question {
    TitleId title{};
    std::vector<ServerId> awaited;
    Verdict verdict = Verdict::kUnheard;  // so far
    store::StoredGrant grant;
    Time until;
    Done done;
    Quorum quorum = Quorum::kOneWitness;
    // When the latest sessions began that a server is sure of, and that one knows in another title.
    std::optional<store::Date> surely_open;
    std::optional<store::Date> went_on;
    std::size_t answers = 0;
  };
  using Questions = std::map<std::uint64_t, Question>;

  Questions::iterator pose(Time now, wire::link::Viewing viewing, Done done, Quorum quorum);
  std::vector<ServerId> send(const wire::link::Viewing& viewing, Quorum quorum);
  void settle(Questions::iterator question);
  void note_protection(TitleId title, std::chrono::milliseconds set_at);

  const Directory& directory_;
  transport::Links& links_;
  Questions open_;  // by number, so the oldest is first
  std::vector<Question> settled_;
  std::map<TitleId, std::chrono::milliseconds> protected_at_;  // as the servers have said
  std::set<ServerId> ever_lost_;
  std::uint64_t numbered_ = 0;
};

}  // namespace kvod::access
