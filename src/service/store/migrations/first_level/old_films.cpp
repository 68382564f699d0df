#include "service/store/migrations/first_level/old_films.h"

#include "service/store/format/film.pb.h"
#include "service/store/format/film_values.h"

namespace kvod::store {

// 4.0.0 noted no decision, and began a trial by itself for a package that asked for encryption.
std::string upgrade_film(const std::string& value) {
  stored::Film in;
  parse_into(in, value);
  const bool lacks_decisions = !in.has_answered();
  const bool has_unasked_trial =
      in.protection().licensor() == raw(Protection::Licensor::kGatewayToo) &&
      !in.protection().trial_was_asked_for();
  if (!lacks_decisions && !has_unasked_trial) return value;

  in.mutable_answered();
  if (has_unasked_trial) in.mutable_protection()->set_trial_was_asked_for(true);
  Film film = decode_film(versioned(in));
  Delivered& delivered = film.delivered.value;
  if (lacks_decisions) {
    film.answered.value = {std::nullopt, film.protection.version > 0};
    delivered.had_unnoted_sidecars =
        delivered.recorded_since > 0 && delivered.record != Delivered::Record::kOnlyChecksum;
  }
  const bool may_have_had_a_package =
      delivered.sidecar != 0 || delivered.record != Delivered::Record::kWhole;
  if (has_unasked_trial && may_have_had_a_package) film.protection.value.value().end_trial();
  return encode(film);
}

}  // namespace kvod::store
