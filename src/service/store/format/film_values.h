#pragma once

#include "service/store/film.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace stored {
class Description;
class Edition;
}  // namespace stored

// An asset whose copies are being placed.
struct Arrival {
  TitleId asset{};
  std::string film_id;
};

std::string encode(const Film& film);
std::string encode(const Arrival& arrival);

// These throw Error for a value that is damaged, or that nobody could play.
Film decode_film(std::string_view value);
Arrival decode_arrival(std::string_view value);
Edition read_edition(const stored::Edition& in);
void read_description(const stored::Description& in, Film& film);

// The keys by which commands find a film. They are written with it, and are in no backup.
Entries index_of(const Film& film);

}  // namespace kvod::store
