#include "service/access/registry_client.h"

namespace kvod::access {
namespace {

using wire::link::Viewing;

// A link that is up delivers well before this.
constexpr Duration kPatience = std::chrono::seconds(2);

Viewing viewing_of(Viewing::State state, ScreenId screen, TitleId title, std::uint64_t session) {
  Viewing message;
  message.set_state(state);
  message.set_subscriber(raw(screen.first));
  message.set_screen(screen.second);
  message.set_title(raw(title));
  message.set_session(session);
  return message;
}

store::StoredGrant grant_in(const wire::link::ViewingReply& reply) {
  const store::Date began{std::chrono::milliseconds(reply.began_ms())};
  const store::Date ends{std::chrono::milliseconds(reply.ends_ms())};
  return {.opened = ends - auth::Grant::kLasts,
          .ends = ends,
          .session_began = began,
          .end = reply.closed() ? store::SessionEnd::kQuit : store::SessionEnd::kNotYet};
}

// Takes `server` off the list, and says whether that has emptied it.
bool ends_wait(std::vector<ServerId>& awaited, ServerId server) {
  return std::erase(awaited, server) > 0 && awaited.empty();
}

}  // namespace

void RegistryClient::tell_admitted(Time now, ScreenId screen, const auth::Grant& grant, Done done) {
  Viewing viewing = viewing_of(Viewing::ADMITTED, screen, grant.title, grant.session);
  viewing.set_began_ms(grant.began.time_since_epoch().count());
  viewing.set_ends_ms(grant.ends.time_since_epoch().count());
  viewing.set_opened_ms(grant.opened.time_since_epoch().count());
  const auto question = pose(now, std::move(viewing), std::move(done), Quorum::kOneWitness);
  // Losing them all settles nothing: a node that is cut off sends the box elsewhere meanwhile.
  question->second.awaited.clear();
}

void RegistryClient::tell_closed(ScreenId screen, TitleId title, std::uint64_t session,
                                 std::optional<store::Date> left) {
  Viewing viewing = viewing_of(Viewing::CLOSED, screen, directory_.edition_of(title), session);
  if (left) viewing.set_opened_ms(left->time_since_epoch().count());
  send(viewing, Quorum::kAllThatAreUp);
}

void RegistryClient::ask(Time now, ScreenId screen, TitleId title, Done done, Quorum quorum) {
  const auto question =
      pose(now, viewing_of(Viewing::QUERY, screen, directory_.edition_of(title), 0),
           std::move(done), quorum);
  if (!question->second.awaited.empty()) return;
  question->second.verdict = Verdict::kStranger;
  settle(question);
}

bool RegistryClient::reaches_a_holder(TitleId title) const {
  return std::ranges::any_of(directory_.holders(directory_.edition_of(title)),
                             [this](ServerId server) { return links_.is_up(raw(server)); });
}

RegistryClient::Questions::iterator RegistryClient::pose(Time now, Viewing viewing, Done done,
                                                         Quorum quorum) {
  viewing.set_question(++numbered_);
  Question question{.title = TitleId{viewing.title()},
                    .awaited = send(viewing, quorum),
                    .until = now + kPatience,
                    .done = std::move(done),
                    .quorum = quorum};
  return open_.emplace(numbered_, std::move(question)).first;
}

// Returns those to whom it went.
std::vector<ServerId> RegistryClient::send(const Viewing& viewing, Quorum quorum) {
  const TitleId title{viewing.title()};
  std::vector<ServerId> servers = quorum == Quorum::kOfEveryTitle
                                      ? directory_.rank_servers(title, directory_.servers.size())
                                      : directory_.holders(title);
  std::erase_if(servers, [this](ServerId server) { return !links_.is_up(raw(server)); });
  wire::link::Message message;
  *message.mutable_viewing() = viewing;
  for (const ServerId server : servers) links_.send(raw(server), message);
  return servers;
}

bool RegistryClient::has_missed_protection(const Title& title) const {
  const auto told = protected_at_.find(title.edition_id());
  return !title.protection && told != protected_at_.end() && told->second > title.protection_set_at;
}

// Each new entry drops those of titles that have gone, so there are no more than the catalog has.
void RegistryClient::note_protection(TitleId title, std::chrono::milliseconds set_at) {
  if (!protected_at_.contains(title)) {
    std::erase_if(protected_at_,
                  [this](const auto& told) { return directory_.find(told.first) == nullptr; });
  }
  protected_at_[title] = std::max(protected_at_[title], set_at);
}

void RegistryClient::hear(ServerId server, const wire::link::ViewingReply& reply) {
  const auto found = open_.find(reply.question());
  if (found == open_.end()) return;
  Question& question = found->second;
  ++question.answers;
  if (reply.protected_ms() != 0) {
    note_protection(question.title, std::chrono::milliseconds(reply.protected_ms()));
  }
  const store::StoredGrant grant = grant_in(reply);
  // The word about the latest session counts, and one server may have missed that session's close.
  const bool is_news = std::pair(grant.session_began, grant.end) >=
                       std::pair(question.grant.session_began, question.grant.end);
  if (question.verdict == Verdict::kUnheard || ((reply.admitted() || reply.closed()) && is_news)) {
    question.verdict = reply.admitted() ? Verdict::kAdmitted : Verdict::kStranger;
    question.grant = grant;
  }
  // A loss that this node did not see was its own restart, and a dead node takes no close.
  const bool may_have_missed_close =
      reply.lost_another() || (reply.lost_asker() && ever_lost_.contains(server));
  if (reply.admitted() && !may_have_missed_close) {
    question.surely_open = std::max(question.surely_open, std::optional(grant.session_began));
  }
  if (reply.went_on_ms() != 0) {
    const store::Date went_on{std::chrono::milliseconds(reply.went_on_ms())};
    question.went_on = std::max(question.went_on, std::optional(went_on));
  }
  const bool has_enough =
      question.verdict == Verdict::kAdmitted && question.quorum == Quorum::kOneWitness;
  if (has_enough || ends_wait(question.awaited, server)) settle(found);
}

void RegistryClient::lose(ServerId server) {
  ever_lost_.insert(server);
  for (auto next = open_.begin(); next != open_.end();) {
    const auto question = next++;
    if (ends_wait(question->second.awaited, server)) settle(question);
  }
}

void RegistryClient::settle(Questions::iterator question) {
  Question& settled = settled_.emplace_back(std::move(open_.extract(question).mapped()));
  const store::Date began = settled.grant.session_began;
  // A server that has not answered may be the only one to know of the screen's next film.
  const bool may_have_gone_on =
      settled.went_on > began || settled.answers < directory_.servers.size();
  if (settled.verdict == Verdict::kAdmitted && settled.quorum == Quorum::kOfEveryTitle &&
      (settled.surely_open < began || may_have_gone_on)) {
    settled.verdict = Verdict::kInDoubt;
  }
}

void RegistryClient::advance(Time now) {
  while (!open_.empty() && open_.begin()->second.until <= now) settle(open_.begin());
  for (const Question& question : std::exchange(settled_, {})) {
    question.done(now, question.verdict, question.grant);
  }
}

Time RegistryClient::deadline() const {
  if (!settled_.empty()) return Time{};
  return open_.empty() ? kNever : open_.begin()->second.until;
}

}  // namespace kvod::access
