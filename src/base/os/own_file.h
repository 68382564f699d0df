#pragma once

#include <filesystem>

namespace kvod::os {

// Where a node keeps a file with a plain name, in a folder that may have other users. If one of
// them has the name, it is NAME.kvod, and it stays so when the name is free again.
template <typename Test>
std::filesystem::path own_file(const std::filesystem::path& usual, Test is_ours) {
  const std::filesystem::path spare = usual.string() + ".kvod";
  return exists(spare) || (exists(usual) && !is_ours(usual)) ? spare : usual;
}

}  // namespace kvod::os
