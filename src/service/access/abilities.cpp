#include "service/access/abilities.h"

#include <fmt/core.h>

#include "service/sharing/streams.h"

namespace kvod::access {
namespace {

constexpr Seconds kLeastHeld = 2 * sharing::kLead;  // the lead, and a jump's film beside it

}  // namespace

std::optional<Refusal> check_abilities(const wire::Describe& request, const Title& title) {
  // A box of 3.0.0 would take a code that it does not know for "try later".
  const wire::RefusalCode code = request.has_abilities() ? wire::CANNOT_PLAY : wire::NOT_ALLOWED;
  const wire::Describe::Abilities& box = request.abilities();
  const std::string_view lack =
      VideoSupport{box.hevc(), box.uhd(), box.hdr()}.lacks_for(title.video);
  if (!lack.empty()) {
    return Refusal{code, fmt::format("the title has {}, which this player cannot show", lack)};
  }
  if (title.rate <= kOneStream) return std::nullopt;
  const double needed_s = to_stream_seconds(bytes_in(kLeastHeld, title.rate));
  if (box.buffer_s() >= static_cast<float>(needed_s)) return std::nullopt;
  return Refusal{
      code,
      fmt::format(
          "the title has {:.2f} times the usual bit rate, and this box lacks the memory for that",
          to_streams(title.rate))};
}

const Title& best_for(const wire::Describe& request, const Title& title,
                      const Directory& directory) {
  const Title* best = &title;
  for (auto next = std::ranges::find(title.variants, title.id, &Variant::id);
       next != title.variants.end() &&
       (check_abilities(request, *best) || directory.is_a_lost_variant(*best));
       ++next) {
    if (const Title* lesser = directory.find(next->id)) best = lesser;
  }
  return *best;
}

}  // namespace kvod::access
