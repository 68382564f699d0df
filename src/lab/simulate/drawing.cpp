#include "lab/simulate/drawing.h"

namespace kvod::lab::simulate {

void Drawing::oddities() {
  if (chance(0.2)) put("burst", between(2, 4));
  if (chance(0.2)) put("shared_loss", 0.005);
  if (chance(0.2)) put("jitter_ms", between(1, 10));
  if (chance(0.2)) put("reorder", 0.02);
  if (chance(0.2)) put("duplicate", 0.02);
  if (chance(0.2)) put("join_ms", between(10, 100));
}

void Drawing::strike(int at, double lasts, std::string_view kind, std::string_view target) {
  section("[[fault]]");
  put("at_s", at);
  put("for_s", lasts);
  put_text("kind", kind);
  put_text("target", target);
}

void Drawing::controls() {
  text_ += "controls = [\n";
  for (const char* control :
       {R"(kind = "pause", mean_for_s = 4)", R"(kind = "scan", speed = 2, mean_for_s = 3)",
        R"(kind = "scan", speed = 32, mean_for_s = 1)",
        R"(kind = "scan", speed = -7, mean_for_s = 3)", R"(kind = "skip", by_s = [-20, 20])",
        R"(kind = "skip", by_s = [-9, -1], repeat = [2, 6], every_s = 0.05)", R"(kind = "jump")",
        R"(kind = "bookmark")", R"(kind = "reboot")"}) {
    text_ += fmt::format("  {{ weight = {}, {} }},\n", one_of({1, 1, 10, 30}), control);
  }
  text_ += "]\n";
}

}  // namespace kvod::lab::simulate
