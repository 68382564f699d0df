#include <xxhash.h>

#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/office/channels.h"

namespace kvod::api {
namespace {

Answer list_channels(Backend& backend, const Call& call) {
  Page page(call);
  auto channels = office::list_channels(backend.cluster()).get<std::vector<Json>>();
  page.cut(channels, [](const Json& channel) {
    const auto& name = channel.at("name").get_ref<const std::string&>();
    return XXH3_64bits(name.data(), name.size());
  });
  return page.with(channels);
}

Answer put_channel(Backend& backend, const Call& call) {
  const Fields& fields = call.fields;
  guide::Channel::Terms terms;
  for (const std::string& url : required(fields.texts("urls"), "urls")) terms.add_urls(url);
  terms.set_guide_id(required(fields.text("guide_id"), "guide_id"));
  terms.set_keep_days(required(fields.number("keep_days", 0, guide::kMostDaysKept), "keep_days"));
  for (const std::string& label : fields.texts("labels").value_or(std::vector<std::string>())) {
    terms.add_labels(label);
  }
  terms.set_protect(fields.flag("protect").value_or(false));
  terms.set_pad_before_s(fields.whole("pad_before_s", 0, guide::kLongestPad).value_or(0));
  terms.set_pad_after_s(fields.whole("pad_after_s", 0, guide::kLongestPad).value_or(0));
  return {.body = office::put_channel(backend.cluster(), call.parameter("channel"), terms)};
}

Answer remove_channel(Backend& backend, const Call& call) {
  return {
      .body = {{"removed", office::remove_channel(backend.cluster(), call.parameter("channel"))}}};
}

Answer load_guide(Backend& backend, const Call& call) {
  return {.body = office::load_guide(backend.cluster(), call.file)};
}

}  // namespace

Routes route_channels() {
  return {{"listChannels", list_channels},
          {"putChannel", put_channel},
          {"removeChannel", remove_channel},
          {"loadGuide", load_guide}};
}

}  // namespace kvod::api
