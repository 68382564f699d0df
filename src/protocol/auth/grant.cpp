#include "protocol/auth/grant.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

// A MAC for each cluster key follows. Dates are in milliseconds since 1970.
struct Layout {
  boost::endian::big_uint64_t title;
  boost::endian::big_uint64_t viewing;
  boost::endian::big_int48_t opened;
  boost::endian::big_int48_t ends;
  boost::endian::big_uint64_t session;
  boost::endian::big_int48_t began;
};

// The screen does not travel with the grant, since each envelope names it.
struct Signed {
  Layout grant;
  boost::endian::big_uint64_t subscriber;
  std::uint8_t screen;
};

Signed lay_out(const Grant& grant, ScreenId screen) {
  const auto ms = [](Grant::Date date) { return date.time_since_epoch().count(); };
  return {{raw(grant.title), grant.viewing, ms(grant.opened), ms(grant.ends), grant.session,
           ms(grant.began)},
          raw(screen.first),
          screen.second};
}

}  // namespace

std::optional<Grant> Grant::read(std::string_view bytes) {
  if (bytes.size() != sizeof(Layout) + kMacBytes &&
      bytes.size() != sizeof(Layout) + 2 * kMacBytes) {
    return std::nullopt;
  }
  Layout layout;
  std::memcpy(&layout, bytes.data(), sizeof layout);
  const auto date = [](std::int64_t ms) { return Date(Date::duration(ms)); };
  return Grant{.title = TitleId{layout.title.value()},
               .viewing = layout.viewing,
               .opened = date(layout.opened),
               .ends = date(layout.ends),
               .session = layout.session,
               .began = date(layout.began)};
}

std::string GrantSigner::sign(const Grant& grant, ScreenId screen) const {
  const Signed whole = lay_out(grant, screen);
  std::string bytes(layout_bytes(whole.grant).begin(), layout_bytes(whole.grant).end());
  std::ranges::copy(macs_of(keys_, layout_bytes(whole)), std::back_inserter(bytes));
  return bytes;
}

std::optional<Grant> GrantSigner::verify(std::string_view bytes, ScreenId screen,
                                         TitleId title) const {
  const std::optional<Grant> grant = Grant::read(bytes);
  const bool holds = grant && grant->title == title &&
                     any_mac_holds(keys_, layout_bytes(lay_out(*grant, screen)),
                                   bytes_of(bytes).subspan(sizeof(Layout)));
  return holds ? grant : std::nullopt;
}

}  // namespace kvod::auth
