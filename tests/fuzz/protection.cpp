#include "film/ingest/delivery/content_keys.h"
#include "film/media/mp4/track.h"
#include "mutate.h"
#include "targets.h"

namespace kvod::fuzz {

bool cpix_file(Dice& dice) try {
  std::string text = R"(<CPIX>
    <ContentKey kid="00000000-0000-0000-0000-000000000001" explicitIV="AAAAAAAAAAAAAAAAAAAAAA==">
      <p:PlainValue>AAAAAAAAAAAAAAAAAAAAAA==</p:PlainValue></ContentKey>
    <DRMSystem kid="00000000-0000-0000-0000-000000000001"
               systemId="00000000-0000-0000-0000-000000000000">
      <PSSH>AAAAIHBzc2gAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=</PSSH>
      <ContentProtectionData>PGEvPg==</ContentProtectionData>
      <HLSSignalingData>I0VYVC1YLUtFWTpB</HLSSignalingData></DRMSystem>
    <DRMSystem kid="00000000-0000-0000-0000-000000000001"
               systemId="94ce86fb-07ff-4f43-adb8-93d2fa968ca2">
      <URIExtXKey>c2tkOi8vYQ==</URIExtXKey><KeyFormat>YQ==</KeyFormat></DRMSystem></CPIX>)";
  mutate_text(dice, text);
  const Protection protection = ingest::parse_cpix(text);
  for (const DrmSystem& system : protection.picture_key().systems) {
    ensure(system.hls_key.find('\n') == std::string::npos, "a vendor's tag is one line");
  }
  return true;
} catch (const Error&) {
  return false;
}

// Parameter sets and slices of random bits. Ones are likelier, since they make small numbers.
bool slice_headers(Dice& dice) try {
  const bool is_hevc = dice.one_in(2);
  const std::vector<Bytes> heads =
      is_hevc ? std::vector<Bytes>{{0x42, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1},
                                   {0x44, 1},
                                   {0x26, 1},
                                   {0x02, 1}}
              : std::vector<Bytes>{{0x67, 100, 1, 1}, {0x68}, {0x65}, {0x41}};
  Bytes picture;
  for (const Bytes& head : heads) {
    picture.insert(picture.end(), {0, 0, 1});
    picture.insert(picture.end(), head.begin(), head.end());
    for (int each = 0; each < 300; ++each) {
      std::uint8_t byte = 0;
      for (int draws = each == 0 ? 4 : 2; draws > 0; --draws) byte |= dice.below(256);
      picture.push_back(byte);
    }
  }
  const ContentKey key;
  const media::mp4::Track track{is_hevc ? AV_CODEC_ID_HEVC : AV_CODEC_ID_H264, 25, &key,
                                static_cast<Protection::Scheme>(dice.below(2))};
  const Bytes fragment = write_fragment(track, 1, 0, std::array{media::mp4::Sample{picture}});
  ensure(fragment.size() > picture.size(), "a fragment holds its picture");
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace kvod::fuzz
