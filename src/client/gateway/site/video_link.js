// A viewing's link to the gateway through a video element and HTTP. It takes the lines that a box
// would, and gives the same notices, but has no bookmarks or scans. It hears of no save either, so a
// notice's `saved` is the earliest place that may be stored.
//
// This one plays by the browser's own HLS, for where the page has no decoders: browsers offer them
// only over HTTPS.

import { clock, fetchJson } from './page.js';
import './report.js';
import { LATE_MS, LIVE } from './viewing.js';

// Where the gateway starts a video element in a programme: behind a box's live edge, and short of
// the end of what it lists.
export const BEHIND_EDGE_S = 2;
const IN_HAND_S = 3.5;
const LOOK_EVERY_MS = 100;
const OWN_SEEK_S = 0.5; // a player moves by less than this by itself
const REFUSALS = [403, 404, 409];

export class VideoLink {
  // Null if it can play here.
  static whyUnfit(video) {
    return video.canPlayType('application/vnd.apple.mpegurl') ? null
      : 'This browser can play films only from an https:// address.';
  }

  get entrance() {
    return 'index.m3u8';
  }

  constructor(token, viewing, { video, onShown, onSubtitles, onSilenced, audioTrack }) {
    Object.assign(this, { token, viewing, video, onShown, onSubtitles, onSilenced, audioTrack });
    Object.assign(this, { heardAt: performance.now(), closed: new AbortController(), moves: false, orders: 0 });
    this.frameSeconds = viewing.title.length_s / viewing.title.frames;
    this.run(this.open());
  }

  get signal() {
    return this.closed.signal;
  }

  tell(notice) {
    if (!this.signal.aborted) this.viewing.notice(notice);
  }

  run(work) {
    work.catch((error) => {
      if (this.signal.aborted) return;
      // A key that finds its viewing over asks for a new one, where mere play is stopped.
      const event = this.isOpen && !error.metAKey ? 'closed' : 'refused';
      if (error.final) this.tell({ event, text: error.message });
      else this.viewing.lose();
      console.warn(error);
    });
  }

  // Throws the gateway's own words if it refuses.
  async fetch(url, options = {}) {
    const answer = await fetch(url, { signal: this.signal, ...options });
    if (!answer.ok) {
      const { status } = answer;
      throw Object.assign(new Error(await answer.text()), { status, final: REFUSALS.includes(status) });
    }
    // An open link lives by its picture: a gateway may give playlists and yet no film.
    if (!this.isOpen) this.heardAt = performance.now();
    return answer;
  }

  // The catalog is read first, which also shows that the gateway is awake.
  async open() {
    const unfit = this.constructor.whyUnfit(this.video);
    if (unfit) throw Object.assign(new Error(unfit), { final: true });
    const known = this.viewing.title;
    const listing = await fetchJson('api/titles', { film: known.film }, this.token).catch((error) => {
      if (!error.refused) throw error;
      return { titles: [], why: error.message };
    });
    const opening = !this.signal.aborted && this.viewing.opening();
    if (!opening) return;
    const [title] = listing.titles;
    this.screens = listing.screens ?? this.viewing.screens;
    const goesOn = opening.pass?.folder && (opening.reconnect || !title);
    if (!goesOn && !title) {
      this.tell({ event: 'refused', text: listing.why ?? 'this film is no longer offered' });
    } else if (!goesOn && (title.id !== known.id || title.protected !== known.protected)) {
      this.tell({ event: 'changed', title });
    } else {
      await this.ask(opening, goesOn ? new URL(`${this.entrance}?again=1`, opening.pass.folder)
        : new URL(`hls/${encodeURIComponent(title.name)}/${this.entrance}?${new URLSearchParams({
          token: this.token, film: title.film })}`, location.href));
      if (goesOn && !opening.reconnect) this.reporter?.press('play');
    }
  }

  async ask({ frame }, url) {
    if (frame !== null) url.searchParams.set('start', frame === LIVE ? frame : this.timeOf(frame).toFixed(3));
    const answer = await this.fetch(url).catch((error) => {
      if (error.status === 503) this.tell({ event: 'refused', text: error.message, may_pass: true });
      else throw error;
    });
    if (!answer) return;
    this.film = await this.read(await answer.text(), answer.url);
    if (frame === LIVE && !this.film.grows) {
      this.tell({ event: 'over' });
      return;
    }
    await this.load();
    this.signal.throwIfAborted();
    this.listen();
    const first = this.frameAt(this.film.start);
    this.isOpen = true;
    this.tell({
      event: 'admitted', text: `Playing from ${clock(this.film.start)}`, frame: first, bookmarks: [],
      saved: first, screens: this.screens, pass: { folder: this.film.folder },
    });
    this.play();
  }

  // Gives the viewing's `folder`, where play is to `start`, and whether the film `grows`.
  async read(text, url) {
    const folder = new URL(text.match(/^(\S+\/)0\.m3u8/m)[1], url).href;
    const segments = await (await this.fetch(`${folder}0.m3u8`)).text();
    const start = Number(text.match(/TIME-OFFSET=([\d.]+)/)?.[1] ?? 0);
    return { folder, start, grows: !segments.includes('#EXT-X-ENDLIST') };
  }

  // A video element does not always heed where a playlist starts.
  async load() {
    const { folder, start } = this.film;
    this.video.src = `${folder}index.m3u8?again=1&start=${start}#t=${start}`;
  }

  // How the film stands now, or why this viewing is over. A video element says neither.
  async reread() {
    const answer = await this.fetch(`${this.film.folder}${this.entrance}?again=1&start=live`);
    const { grows, length } = await this.read(await answer.text(), answer.url);
    Object.assign(this.film, { grows, length });
  }

  // The element also takes keys of the browser's own, such as a headset's.
  listen() {
    const { video, viewing } = this;
    const on = (name, act) => video.addEventListener(name, act, { signal: this.signal });
    this.time = this.film.start;
    this.reporter = window.reportToKvod(video, null, this.film.folder, (isHeard) => {
      if (!isHeard && viewing.holds && !viewing.asked) viewing.lose();
    });
    on('pause', () => this.moves && video.paused && !video.ended && !video.error && viewing.toggle());
    on('play', () => !this.moves && !video.paused && viewing.toggle());
    on('seeking', () => {
      if (Math.abs(video.currentTime - this.time) > OWN_SEEK_S && video.played.length) {
        this.time = video.currentTime;
        viewing.jump(this.frameAt(video.currentTime));
      }
    });
    on('ended', () => {
      this.reporter.leave();
      this.onShown(viewing.title.frames - 1);
      this.tell({ event: 'closed', text: 'The end' });
    });
    on('error', () => this.run(this.explain()));
    const looking = setInterval(() => this.look(), LOOK_EVERY_MS);
    this.signal.addEventListener('abort', () => clearInterval(looking));
  }

  // After an outage the same viewing goes on. An error before any picture would only come again.
  async explain() {
    const hasPlayed = this.video.played.length > 0;
    await this.reread();
    throw Object.assign(new Error('This browser cannot decode the film'), { final: !hasPlayed });
  }

  look() {
    const { video } = this;
    if (this.viewing.stage === 'stopped') this.halt();
    if (!this.moves || video.seeking || video.ended || video.readyState < video.HAVE_CURRENT_DATA) return;
    if (video.currentTime === this.time) return;
    this.time = video.currentTime;
    this.heardAt = performance.now();
    this.onShown(this.frameAt(this.time));
  }

  // Browsers keep a page silent until its viewer has touched it, and some keep it still.
  async play() {
    this.moves = true;
    const isBlocked = () => this.video.play().then(() => false, ({ name }) => name === 'NotAllowedError');
    if (!await isBlocked() || this.signal.aborted) return;
    this.onSilenced();
    if (await isBlocked() && !this.signal.aborted) this.viewing.block();
  }

  halt() {
    this.moves = false;
    this.video.pause();
  }

  shows() {} // the reporter reads the element itself

  send(line, ageMs) {
    const [verb, amount] = line.split(' ');
    if (verb === 'subtitles') {
      this.fetch(`${this.film.folder}text${amount}.vtt`).then((answer) => answer.arrayBuffer())
        .then((webvtt) => this.onSubtitles(Number(amount), webvtt), () => {}); // it is asked for again
    } else if (verb === 'pause') {
      this.orders += 1;
      this.halt();
      // A seek that has yet to be made stays the viewing's goal, for its next link.
      Promise.resolve().then(() => {
        if (this.signal.aborted) return;
        if (this.viewing.goal !== null) this.viewing.lose();
        else this.tell({ event: 'paused', text: `Paused at ${clock(this.time)}`, frame: this.frameAt(this.time) });
      });
    } else {
      this.run(this.obey(ageMs));
    }
  }

  // The gateway takes all that this element does for the viewer's act of that moment. So a key acts
  // only once the gateway has answered in time. A later one is left to the viewing, which has its date.
  async obey(ageMs) {
    const order = ++this.orders;
    const sentAt = Date.now();
    await this.reread().catch((error) => {
      throw Object.assign(error, { metAKey: true });
    });
    if (order !== this.orders || this.signal.aborted) return;
    if (Date.now() - sentAt > LATE_MS) throw new Error('the key is late');
    const { goal, target } = this.viewing;
    if (goal === LIVE && !this.film.grows) {
      this.tell({ event: 'over' });
      return;
    }
    if (goal !== null) {
      const { seekable, duration } = this.video;
      const length = this.film.length ?? (seekable.length ? seekable.end(0) : duration);
      const last = Math.max(0, length - (this.film.grows ? IN_HAND_S : this.frameSeconds));
      this.video.currentTime = this.time = Math.min(goal === LIVE ? last : this.timeOf(target), last);
    }
    if (ageMs < LATE_MS) this.reporter.press(goal === null ? 'play' : 'seek');
    const frame = this.frameAt(this.time);
    this.heardAt = performance.now();
    this.tell({ event: 'playing', text: `Playing from ${clock(this.time)}`, frame, saved: frame });
    this.play();
  }

  timeOf(frame) {
    return frame * this.frameSeconds;
  }

  frameAt(seconds) {
    return Math.floor(seconds / this.frameSeconds + 0.05);
  }

  chooseAudio() {} // Chromium's own player offers no choice

  // The picture stays on the screen.
  close(lastLine) {
    this.closed.abort();
    const closing = lastLine === 'quit' ? this.reporter?.leave() : this.reporter?.stop();
    this.halt();
    return closing;
  }
}
