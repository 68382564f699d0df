#include "protocol/transport/link/messages.h"

#include <cmath>

namespace kvod::transport {
namespace {

using wire::link::Message;

template <typename Wire>
void put_schedule(Wire& out, sharing::Span span, Seconds phase) {
  out.set_from(span.from);
  out.set_until(span.until);
  out.set_phase(phase);
}

template <typename Wire>
bool has_schedule(const Wire& in) {
  return !std::isnan(in.from()) && !std::isnan(in.until()) && in.phase() < sharing::kForever;
}

template <typename Wire>
sharing::Span span_of(const Wire& in) {
  return {in.from(), in.until()};
}

struct Encoder {
  Message& message;
  Seconds offset = 0;

  void operator()(const sharing::Subscribe& in) const {
    auto& out = *message.mutable_subscribe();
    out.set_feed(raw(in.feed));
    out.set_title(raw(in.title));
    out.set_stream(raw(in.stream));
    put_schedule(out, in.span, in.phase - offset);
    out.set_priority(raw(in.priority));
    out.set_replaces(raw(in.replaces));
  }
  void operator()(const sharing::Amend& in) const {
    auto& out = *message.mutable_amend();
    out.set_feed(raw(in.feed));
    put_schedule(out, in.span, in.phase - offset);
  }
  void operator()(const sharing::Unsubscribe& in) const {
    auto& out = *message.mutable_unsubscribe();
    out.set_feed(raw(in.feed));
    out.set_until(in.until);
  }
  void operator()(const sharing::Watch& in) const {
    auto& out = *message.mutable_watch();
    out.set_title(raw(in.title));
    out.set_on(in.bands.mask != 0);
    out.set_ignored_bands(~in.bands.mask);
    out.set_band_width(in.bands.width);
    out.set_band_origin(in.bands.origin - offset);
  }
  void operator()(const sharing::Granted& in) const {
    auto& out = *message.mutable_granted();
    out.set_feed(raw(in.feed));
    out.set_stream(raw(in.stream));
    out.set_phase(in.phase);
  }
  void operator()(const sharing::Denied& in) const {
    auto& out = *message.mutable_denied();
    out.set_feed(raw(in.feed));
    out.set_reason(raw(in.reason));
  }
  void operator()(const sharing::StreamNews& in) const {
    auto& out = *message.mutable_news();
    out.set_title(raw(in.title));
    out.set_stream(raw(in.stream));
    put_schedule(out, in.span, in.phase);
    out.set_subscribers(in.subscribers);
  }
  void operator()(const sharing::Load& in) const {
    auto& out = *message.mutable_load();
    out.set_reserved(in.reserved);
    out.set_capacity(in.capacity);
    out.set_starved(in.starved);
  }
};

}  // namespace

Message encode(const sharing::ToServer& message, Seconds offset) {
  Message out;
  std::visit(Encoder{out, offset}, message);
  return out;
}

Message encode(const sharing::ToAccess& message) {
  Message out;
  std::visit(Encoder{out}, message);
  return out;
}

std::optional<sharing::ToServer> decode_to_server(const Message& message) {
  switch (message.body_case()) {
    case Message::kSubscribe: {
      const auto& in = message.subscribe();
      if (!has_schedule(in) || in.priority() > raw(sharing::Priority::kNewcomer)) break;
      return sharing::Subscribe{.feed = FeedId{in.feed()},
                                .title = TitleId{in.title()},
                                .stream = StreamId{in.stream()},
                                .span = span_of(in),
                                .phase = in.phase(),
                                .priority = static_cast<sharing::Priority>(in.priority()),
                                .replaces = FeedId{in.replaces()}};
    }
    case Message::kAmend: {
      const auto& in = message.amend();
      if (!has_schedule(in)) break;
      return sharing::Amend{.feed = FeedId{in.feed()}, .span = span_of(in), .phase = in.phase()};
    }
    case Message::kUnsubscribe: {
      const auto& in = message.unsubscribe();
      if (std::isnan(in.until())) break;
      return sharing::Unsubscribe{FeedId{in.feed()}, in.until()};
    }
    case Message::kWatch: {
      const auto& in = message.watch();
      if (!std::isfinite(in.band_width() + in.band_origin()) || in.band_width() < 0) break;
      return sharing::Watch{TitleId{in.title()},
                            {.mask = in.on() ? ~in.ignored_bands() : 0,
                             .width = in.band_width() > 0 ? in.band_width() : 1,
                             .origin = in.band_origin()}};
    }
    default:
      break;
  }
  return std::nullopt;
}

std::optional<sharing::ToAccess> decode_to_access(const Message& message, Seconds offset) {
  switch (message.body_case()) {
    case Message::kGranted: {
      const auto& in = message.granted();
      if (!(in.phase() < sharing::kForever)) break;
      return sharing::Granted{FeedId{in.feed()}, StreamId{in.stream()}, in.phase() + offset};
    }
    case Message::kDenied: {
      const auto& in = message.denied();
      if (in.reason() > raw(sharing::Denied::Reason::kStreamGone)) break;
      return sharing::Denied{FeedId{in.feed()}, static_cast<sharing::Denied::Reason>(in.reason())};
    }
    case Message::kNews: {
      const auto& in = message.news();
      if (!has_schedule(in)) break;
      return sharing::StreamNews{.title = TitleId{in.title()},
                                 .stream = StreamId{in.stream()},
                                 .span = span_of(in),
                                 .phase = in.phase() + offset,
                                 .subscribers = in.subscribers()};
    }
    case Message::kLoad:
      return sharing::Load{message.load().reserved(), message.load().capacity(),
                           message.load().starved()};
    default:
      break;
  }
  return std::nullopt;
}

}  // namespace kvod::transport
