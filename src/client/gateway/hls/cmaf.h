#pragma once

#include "client/gateway/hls/package.h"

// A package's film as fragmented MP4, which DASH and HLS share. It is encrypted if the title is
// protected. The picture is the main rendition, and each audio stream follows by itself.
// All of these throw Error for film that is damaged.
namespace kvod::gateway::hls::cmaf {

inline Rendition rendition_of_audio(std::size_t stream) {
  return static_cast<Rendition>(stream) + 1;
}

inline const ContentKey& key_of(const Protection& protection, Rendition rendition) {
  return rendition <= kMainRendition ? protection.picture_key() : protection.sound_key();
}

// A track may be silent for a long time, and only its sound shows its format.
bool knows_format(const Encoding& known, Rendition rendition);

Bytes header(const Title& title, const Package& any, const Encoding& known, Rendition rendition);
// Each rendition is one fragment.
Package fragments(const Title& title, BlockIndex block, const Package& package,
                  const Encoding& known);
// Only the key frame, which lasts for the segment that begins with it.
Package key_frame(const Title& title, BlockIndex block, const Package& package);

}  // namespace kvod::gateway::hls::cmaf
