#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "service/access/boxes.h"
#include "service/access/refusal_log.h"
#include "service/access/session_table.h"

namespace kvod::access {

// How a node's viewers have fared, for its status. It decides nothing.
// See journal/what-a-viewer-suffered-is-counted.md.
class Scorecard {
 public:
  explicit Scorecard(const std::vector<ServiceGroup>& service_groups)
      : service_groups_(service_groups) {}

  // For every Want, before it is answered, whether or not its session is taken here.
  void hear(Time now, const auth::Caller& caller, const wire::Want& want);
  void hear(Time now, const auth::Caller& caller, const wire::HarmReport& report);
  // Tells the box of the harm that has been counted, unless it knows.
  void confirm(const auth::Caller& caller, wire::Status& status) const;
  void count_start(Session& session, const wire::Want& want);
  void note_refusal(Time now, const auth::Caller& caller, std::uint64_t session, TitleId title,
                    const Refusal& refusal);
  void tidy(Time now);

  const RefusalLog& refusals() const { return refusals_; }
  BoxFigures figures(const Boxes& boxes, const SessionTable& table) const;

 private:
  // A session with something that must not be counted twice.
  struct Entry {
    std::uint64_t session = 0;
    Time heard;
    Harm counted;
    bool box_knows = true;  // that so much has been counted
    bool was_refused_elsewhere = false;
  };
  // A screen's latest sessions, the last heard first. One may still report while the next plays.
  using Entries = std::array<Entry, 3>;

  Entry& enter(Time now, const auth::Caller& caller, std::uint64_t session);
  const Entry* find(const auth::Caller& caller, std::uint64_t session) const;
  void count(Entry& entry, const auth::Caller& caller, const wire::Harm& harm,
             const wire::Harm& known);
  Quality& quality_of(const auth::Caller& caller);

  const std::vector<ServiceGroup>& service_groups_;
  RefusalLog refusals_;
  std::map<const ServiceGroup*, Quality> quality_;
  absl::flat_hash_map<ScreenId, Entries> entries_;
  Time tidy_at_{};
};

}  // namespace kvod::access
