#pragma once

#include "film/ingest/read/survey.h"

namespace kvod::ingest {

// A Converter::Chain that makes a picture progressive and upright, and gives it the format `to`.
// It marks the frame with the scan that the survey found.
std::string picture_filters(const PictureFormat& to, double peak_nits, AVFrame& frame,
                            const Stream& stream, std::size_t number);

// The end of such a chain, from its first comma: for progressive pictures of the format `from`.
std::string fitting_filters(const PictureFormat& from, const PictureFormat& to, double peak_nits,
                            Turn turn);

}  // namespace kvod::ingest
