#pragma once

#include <span>

#include "film/ingest/read/stamp.h"

// Turns the timestamps of a file, which may be missing, stray or start again, into times in a film.
// `broadcast` is true of MPEG's streams, whose clock may jump forward as well as back.
namespace kvod::ingest {

// Gives a time to each frame that has none, or that is out of line with the frames on both sides of
// it. Returns how many were out of line.
int mend_strays(Stamps& stamps, bool broadcast);

// Moves either end of a stream up to the rest, if it lies further beyond all the others than they
// are long. Takes streams with no missing times, the picture first. Returns how many frames it
// moved.
int mend_far_ends(Stamps& stamps, std::span<Stamps* const> all);

// By what share the timestamps of sound steadily gain or lose on its samples. Steps do not count.
double drift_of(const Stamps& sound);

// Whether two streams are sent side by side, rather than one in place of the other.
bool are_concurrent(const Stamps& a, const Stamps& b);

// Joins the stretches between jumps of the clock end to end, moving pictures, sound and cues alike.
// The picture's streams take turns, and its first frame comes to lie at 0. Returns the number of
// joins.
int join_reels(std::span<Stamps* const> picture, std::span<Stamps* const> sound,
               std::span<Stamp* const> cues, bool broadcast);

}  // namespace kvod::ingest
