#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/office/titles.h"

namespace kvod::api {
namespace {

Json describe(Backend& backend, const std::vector<Title>& titles) {
  const auto clients = backend.borrow_clients();
  return office::describe_titles(backend.cluster(), clients->catalog, titles,
                                 office::directory_of(titles, clients->catalog));
}

// Each film comes once, as the edition that is on view or last was.
Answer list_titles(Backend& backend, const Call& call) {
  Page page(call);
  const std::vector<Title> titles = backend.with_directory([&](const Directory& directory) {
    std::vector<FilmKey> films;
    for (const auto& [id, title] : directory.titles()) films.push_back(title.film_key());
    std::ranges::sort(films);
    films.erase(std::ranges::unique(films).begin(), films.end());
    page.cut(films, [](FilmKey film) { return raw(film); });
    std::vector<Title> editions;
    editions.reserve(films.size());
    for (const FilmKey film : films) editions.push_back(*directory.current_edition(film));
    return editions;
  });
  return page.with(describe(backend, titles));
}

Answer show_title(Backend& backend, const Call& call) {
  return {.body = describe(backend, {backend.find_film(call.parameter("film")).title()}).at(0)};
}

store::Catalog::Change check(const office::TitleChange& wanted) try {
  return office::change_of(wanted);
} catch (const Error& error) {
  throw Problem(Status::kBadRequest, "{}", error.what());
}

Answer amend(Backend& backend, const Call& call, const office::TitleChange& wanted) {
  const store::Catalog::Change change = check(wanted);
  const FilmKey film = backend.find_film(call.parameter("film")).key;
  const Title title = backend.borrow_clients()->catalog.amend(film, change).title();
  return {.body = describe(backend, {title}).at(0)};
}

Answer change_title(Backend& backend, const Call& call) {
  return amend(backend, call, {call.fields.text("name"), call.fields.texts("labels")});
}

Answer retire_title(Backend& backend, const Call& call) {
  return amend(backend, call, {.retires = true});
}

}  // namespace

Routes route_titles() {
  return {{"listTitles", list_titles},
          {"showTitle", show_title},
          {"changeTitle", change_title},
          {"retireTitle", retire_title}};
}

}  // namespace kvod::api
