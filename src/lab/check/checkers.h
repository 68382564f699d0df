#pragma once

#include "lab/check/findings.h"

// One checker for each promise. docs/promises.md gives their wording.
namespace kvod::lab {

void check_order(const history::Session& session, Findings& findings);
void check_content(const history::Session& session, Findings& findings);
void check_silence(const history::Session& session, Findings& findings);
void check_pace(const history::Session& session, Findings& findings);
void check_isolation(const history::Session& session, Findings& findings);
void check_resume(const history::Session& session, Findings& findings);

// These two also need the viewer's earlier sessions.
void check_refusal(const history::Session& session, std::span<const history::Session> earlier,
                   Findings& findings);
void check_durability(const history::Session& session, std::span<const history::Session> earlier,
                      Findings& findings);

void check_budget(const history::Session& session, const history::Facts& facts, Findings& findings);
void check_budget(const history::Usage& usage, const history::Facts& facts, Verdict& verdict);
void check_budget(const history::ServiceGroupLoad& load, const history::Facts& facts,
                  Verdict& verdict);

}  // namespace kvod::lab
