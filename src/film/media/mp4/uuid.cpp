#include "film/media/mp4/uuid.h"

#include <bit>
#include <boost/uuid/string_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

namespace kvod::media::mp4 {

std::string uuid_text(const Uuid& id) { return to_string(std::bit_cast<boost::uuids::uuid>(id)); }

std::optional<Uuid> parse_uuid(std::string_view text) try {
  return std::bit_cast<Uuid>(boost::uuids::string_generator()(text.begin(), text.end()));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace kvod::media::mp4
