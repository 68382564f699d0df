#pragma once

#include "client/gateway/hls/playlist.h"

// What HLS's playlists and DASH's manifests both say of a title's tracks.
namespace kvod::gateway::hls {

// As RFC 6381 names it.
const char* name_of(AudioCodec codec);

// No segment of the picture, or of its key frames, is faster.
double peak_kbps(const Title& title, double stream_kbps, Rendition rendition);

// Tracks have ISO 639-2 codes, such as "fre", where players want the shortest, "fr". Empty if the
// language is not known.
std::string short_language(std::string code);

}  // namespace kvod::gateway::hls
