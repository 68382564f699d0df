#pragma once

#include "operate/cluster/cluster.h"
#include "operate/office/json.h"
#include "service/store/catalog/catalog.h"

namespace kvod::office {

Json describe_subtitles(const Title& title);
// `directory` gives their copies. A title that it lacks has none.
Json describe_titles(const cluster::Cluster& cluster, store::Catalog& catalog,
                     const std::vector<Title>& titles, const Directory& directory);
// Enough of the directory to show these titles' copies, which spares reading all the others.
Directory directory_of(const std::vector<Title>& titles, store::Catalog& catalog);

// Whatever is empty stays as it is.
struct TitleChange {
  std::optional<std::string> name;
  std::optional<std::vector<std::string>> labels;
  bool retires = false;
};

// For Catalog::amend(). Throws Error for a name or a label that no film may have.
store::Catalog::Change change_of(const TitleChange& wanted);

}  // namespace kvod::office
