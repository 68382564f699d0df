// Feeds a video element one track of a DASH manifest, by Media Source Extensions.

import { sleep } from './page.js';

const AHEAD_S = 8;
const KEPT_BEHIND_S = 30;
const ROUNDING_S = 0.001;
const LOOK_EVERY_MS = 100;
const RETRY_MS = 1000;

export function typeOf(track) {
  return `${track.getAttribute('mimeType')}; codecs="${track.querySelector('Representation').getAttribute('codecs')}"`;
}

export class Feeder {
  // `track` is an AdaptationSet. `film` has the length that can be had, and whether that grows.
  constructor(video, source, track, film, fetchBytes) {
    Object.assign(this, { video, track, film, fetchBytes, next: null, hasAll: false });
    this.buffer = source.addSourceBuffer(typeOf(track));
    this.segmentSeconds = this.template('duration') / this.template('timescale');
  }

  template(name) {
    return this.track.querySelector('SegmentTemplate').getAttribute(name);
  }

  // Begins again at the video's place, after a seek or with another track.
  restart(track = this.track) {
    this.track = track;
    this.next = null;
    this.fetching?.abort();
  }

  async run(signal, afterEach) {
    signal.addEventListener('abort', () => this.restart());
    while (!signal.aborted) {
      const fetching = this.fetching = new AbortController();
      const { grows } = this.film;
      await this.step(fetching.signal).catch(async (error) => {
        // A growing film may have ended before that segment, as its next manifest will say.
        if (error.status === 404 && grows) await sleep(RETRY_MS);
        else if (!fetching.signal.aborted) throw error;
      });
      afterEach();
    }
  }

  async step(signal) {
    const now = this.video.readyState ? this.video.currentTime : this.film.start;
    if (this.described !== this.track) {
      if (this.described) await this.change(() => this.buffer.remove(0, Infinity));
      const { track } = this;
      await this.append(this.template('initialization'), signal);
      this.described = track;
    }
    // A segment's sound begins a little after its picture.
    this.next = this.next ?? Math.floor(Math.max(0, now - 0.1) / this.segmentSeconds);
    const segment = this.next;
    const from = segment * this.segmentSeconds;
    this.hasAll = from + (this.film.grows ? this.segmentSeconds : 0) >= this.film.length - ROUNDING_S;
    if (this.hasAll || from > now + AHEAD_S) return sleep(LOOK_EVERY_MS);
    if (now > KEPT_BEHIND_S) await this.change(() => this.buffer.remove(0, now - KEPT_BEHIND_S));
    await this.append(this.template('media').replace('$Number$', segment), signal);
    if (!signal.aborted) this.next += 1;
    return undefined;
  }

  async append(name, signal) {
    const bytes = await this.fetchBytes(name, signal);
    await this.change(() => this.buffer.appendBuffer(bytes));
  }

  change(begin) {
    return new Promise((resolve) => {
      this.buffer.onupdateend = resolve;
      begin();
    });
  }
}
