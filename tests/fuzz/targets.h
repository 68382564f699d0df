#pragma once

#include <array>
#include <string_view>

#include "dice.h"

// Each target makes one trial of hostile input, inside valid signatures, seals and checksums. It
// throws if the code under test breaks a rule, and returns whether the input got past the parser.
namespace kvod::fuzz {

// A small cluster plays on while one party lies.
bool lying_box(Dice& dice);
bool node_lying_to_boxes(Dice& dice);
bool node_lying_to_servers(Dice& dice);
bool lying_server(Dice& dice);
bool mangled_datagrams(Dice& dice);
bool mangled_relay_traffic(Dice& dice);

bool asset_file(Dice& dice);
bool transport_stream(Dice& dice);
bool live_feed(Dice& dice);
bool master_header(Dice& dice);
bool closed_captions(Dice& dice);
bool ladder_option(Dice& dice);
bool cpix_file(Dice& dice);
bool guide_file(Dice& dice);
bool slice_headers(Dice& dice);
bool backup_file(Dice& dice);
bool stored_value(Dice& dice);
bool rtsp_request(Dice& dice);
bool hls_request(Dice& dice);

// A whole connection to the gateway, from a peer with no good token.
bool rtsp_stranger(Dice& dice);
bool web_stranger(Dice& dice);

struct Target {
  std::string_view name;
  bool (*trial)(Dice&);
  std::uint64_t seeds;  // that the tests try
};

inline constexpr std::array kTargets{
    Target{"lying_box", lying_box, 150},
    Target{"node_lying_to_boxes", node_lying_to_boxes, 150},
    Target{"node_lying_to_servers", node_lying_to_servers, 150},
    Target{"lying_server", lying_server, 150},
    Target{"mangled_datagrams", mangled_datagrams, 100},
    Target{"mangled_relay_traffic", mangled_relay_traffic, 300},
    Target{"asset_file", asset_file, 3000},
    Target{"transport_stream", transport_stream, 1500},
    Target{"live_feed", live_feed, 500},
    Target{"master_header", master_header, 20'000},
    Target{"closed_captions", closed_captions, 2000},
    Target{"ladder_option", ladder_option, 10'000},
    Target{"cpix_file", cpix_file, 10'000},
    Target{"guide_file", guide_file, 5000},
    Target{"slice_headers", slice_headers, 10'000},
    Target{"backup_file", backup_file, 300},
    Target{"stored_value", stored_value, 20'000},
    Target{"rtsp_request", rtsp_request, 20'000},
    Target{"hls_request", hls_request, 20'000},
    Target{"rtsp_stranger", rtsp_stranger, 10'000},
    Target{"web_stranger", web_stranger, 10'000},
};

}  // namespace kvod::fuzz
