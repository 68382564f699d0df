// What a recorder parses for itself in a feed.
#include "film/capture/captions.h"
#include "film/capture/feed/rtp.h"
#include "film/capture/feed/transport.h"
#include "film/media/ts/muxer.h"
#include "film/media/ts/packet.h"
#include "mutate.h"
#include "targets.h"

namespace kvod::fuzz {

bool live_feed(Dice& dice) {
  namespace ts = media::ts;
  Bytes picture{0,   0,   0,   1, 6,    4,    14,   0xB5, 0,    0x31, 'G',
                'A', '9', '4', 3, 0x41, 0xFF, 0xFC, 0x94, 0x25, 0xFF, 0x80};
  picture.resize(500, 1);
  const std::array sound{ts::AudioStream{"eng", {}}};
  capture::RtpSequencer sequencer;
  std::size_t sent = 0;
  for (std::uint8_t number = 0; number < 20; ++number) {
    const std::span tracks(sound.data(), dice.below(2));
    ts::Muxer muxer(tracks);
    muxer.write_picture(number, picture);
    Bytes datagram{0x80, 33, 0, number, 0, 0, 0, 0, 0, 0, 0, 1};
    std::ranges::copy(muxer.take(), std::back_inserter(datagram));
    while (dice.one_in(2)) mutate_bytes(dice, datagram);
    sent += datagram.size();
    sequencer.add(datagram, Time(to_duration(number / 20.0)));
  }
  sequencer.give_up_waiting();

  std::size_t heard = 0;
  capture::Transport transport(
      [&](std::span<std::uint8_t> out) {
        const Bytes payload = sequencer.next_payload().value_or(Bytes());
        std::ranges::copy(payload, out.begin());
        heard += payload.size();
        return payload.size();
      },
      [](int /*pid*/) { return true; });
  Bytes out(1 << 16);
  do {
    while (const std::size_t got = transport.read(out)) {
      ensure(got % ts::kPacketBytes == 0 && out[0] == ts::kSyncByte, "only whole packets pass");
    }
  } while (transport.resume());
  ensure(heard <= sent && !sequencer.next_payload(), "the feed is read to its end, and only once");

  mutate_bytes(dice, picture);
  ingest::CaptionReader captions;
  capture::read_captions(std::array{ts::Frame{.picture = picture}}, captions);
  return transport.position() > 0;
}

}  // namespace kvod::fuzz
