#include "operate/commands/literal_words.h"

#include <absl/strings/ascii.h>

#include <cmath>

namespace kvod::commands {
namespace {

// While CLI11 has the word, it follows a closing bracket, which would make a list, and "++", which
// would end the subcommand. No argument can hold it.
constexpr char kShield = '\0';

// No comparison holds for a NaN, so it would pass any range.
std::string complaint_unless_finite(const std::string& word) {
  double value = 0;
  return CLI::detail::lexical_cast(word, value) && std::isfinite(value) ? ""
                                                                        : word + " is not a number";
}

void restore_values(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const std::string type = option->get_type_name();
    const bool is_whole_number = type.starts_with("INT") || type.starts_with("UINT");
    option->transform([is_whole_number](std::string word) {
      if (word.ends_with(kShield)) word.pop_back();
      const auto is_padded = [&] {
        return word.size() > 1 && word[0] == '0' && absl::ascii_isdigit(word[1]);
      };
      while (is_whole_number && is_padded()) word.erase(0, 1);
      return word;
    });
    if (type.starts_with("FLOAT")) option->check(complaint_unless_finite);
  }
  for (CLI::App* command : app.get_subcommands({})) restore_values(*command);
}

}  // namespace

void parse_literally(CLI::App& app, int argc, char** argv) {
  restore_values(app);
  std::vector<std::string> last_first;
  for (int index = argc - 1; index > 0; --index) {
    std::string& word = last_first.emplace_back(argv[index]);
    if (word.ends_with(']') || word == "++") word += kShield;
  }
  app.parse(last_first);
}

}  // namespace kvod::commands
