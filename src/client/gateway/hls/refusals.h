#pragma once

#include "client/gateway/hls/exchange.h"
#include "client/settop/screen.h"

// What an HLS or DASH player may not have, and the answer that says so.
namespace kvod::gateway::hls {

Answer::Outcome outcome_of(const settop::Notice& refusal);
Answer::Outcome outcome_of(std::optional<box::CloseReason> reason);

// By the title's protection.
std::optional<Answer> refusal_of(const Resource& resource, const Title& title);
Answer licence_of(const Title& title);

}  // namespace kvod::gateway::hls
