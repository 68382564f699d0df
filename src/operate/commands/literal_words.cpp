#include "operate/commands/literal_words.h"

namespace kvod::commands {
namespace {

// It follows a closing bracket while CLI11 has the word. No argument can hold it.
constexpr char kShield = '\0';

void unshield_values(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    option->transform([](std::string word) {
      if (word.ends_with(kShield)) word.pop_back();
      return word;
    });
  }
  for (CLI::App* command : app.get_subcommands({})) unshield_values(*command);
}

}  // namespace

void parse_literally(CLI::App& app, int argc, char** argv) {
  unshield_values(app);
  std::vector<std::string> last_first;
  for (int index = argc - 1; index > 0; --index) {
    std::string& word = last_first.emplace_back(argv[index]);
    if (word.ends_with(']')) word += kShield;
  }
  app.parse(last_first);
}

}  // namespace kvod::commands
