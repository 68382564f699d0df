#include "lab/report/digest.h"

#include <boost/pfr/core.hpp>

#include "lab/history/json_file.h"

namespace kvod::lab {
namespace {

using nlohmann::json;

// A structure is spelled as the array of all its members. No list of members is kept here, as one
// that fell behind would change the verdict on a run across machines.
template <typename Value>
concept Plain =
    std::is_arithmetic_v<Value> || std::is_enum_v<Value> || std::same_as<Value, std::string>;
template <typename Value>
concept Measure = requires { Value::unit(); };
template <typename Value>
concept Optional = requires(Value value) { value.has_value(); };
template <typename Value>
concept Pair = requires(Value value) { value.second; };

template <typename Value>
json spell(const Value& value) {
  if constexpr (Plain<Value>) {
    return value;
  } else if constexpr (Measure<Value>) {
    return value / Value::unit();
  } else if constexpr (Optional<Value>) {
    return value ? spell(*value) : json();
  } else if constexpr (Pair<Value>) {
    return json::array({spell(value.first), spell(value.second)});
  } else {
    json parts = json::array();
    const auto add = [&](const auto& part) { parts.push_back(spell(part)); };
    if constexpr (std::ranges::range<Value>) {
      std::ranges::for_each(value, add);
    } else {
      boost::pfr::for_each_field(value, add);
    }
    return parts;
  }
}

template <typename Value>
Value read(const json& spelled) {
  if constexpr (Plain<Value>) {
    return spelled.get<Value>();
  } else if constexpr (Measure<Value>) {
    return spelled.get<double>() * Value::unit();
  } else if constexpr (Optional<Value>) {
    return spelled.is_null() ? Value() : read<typename Value::value_type>(spelled);
  } else if constexpr (Pair<Value>) {
    return {read<std::remove_const_t<typename Value::first_type>>(spelled.at(0)),
            read<typename Value::second_type>(spelled.at(1))};
  } else {
    Value value = Value();
    const auto& parts = spelled.get_ref<const json::array_t&>();
    std::size_t taken = 0;
    const auto take = [&]<typename Part>(Part& part) { part = read<Part>(parts.at(taken++)); };
    if constexpr (requires { value.clear(); }) {
      for (; taken < parts.size(); ++taken) {
        value.insert(value.end(), read<typename Value::value_type>(parts[taken]));
      }
    } else if constexpr (std::ranges::range<Value>) {
      std::ranges::for_each(value, take);
    } else {
      boost::pfr::for_each_field(value, take);
    }
    if (taken != parts.size()) throw Error("it was made by another version of kvod");
    return value;
  }
}

}  // namespace

static void from_json(const json& spelled, Digest& digest) { digest = read<Digest>(spelled); }

Digest Digest::load(const std::filesystem::path& file) {
  auto digest = read_json<Digest>(file);
  const auto sound = [](const Violation& one) { return one.promise <= Promise::kSharing; };
  const auto named = [](const history::Fault& one) { return one.target.role <= Role::kBoxes; };
  if (!std::ranges::all_of(digest.evidence.verdict.examples, sound) ||
      !std::ranges::all_of(digest.evidence.faults, named) ||
      !std::ranges::all_of(digest.evidence.suspicions, sound, &Suspicion::violation)) {
    throw UsageError("{} is damaged", file.string());
  }
  return digest;
}

void Digest::save(const std::filesystem::path& file) const {
  write_text(file, spell(*this).dump());
}

void Digest::merge(const Digest& other) {
  evidence.merge(other.evidence);
  tally.merge(other.tally);
}

}  // namespace kvod::lab
