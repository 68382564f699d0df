// The player's part of the page: the remote control, and what the box at the gateway reports.

import { listenToKeys } from './keys.js';
import { LiveButton } from './live.js';
import { MissedFilm } from './missed.js';
import { NextProgramme } from './next_programme.js';
import { outputFor } from './outputs.js';
import { byId, clock, fetchJson, html, remember, showProblem } from './page.js';
import { keepStill, showStill } from './still.js';
import { Subtitles } from './subtitles.js';
import { audioNames, subtitleNames } from './track_names.js';
import { BEHIND_EDGE_S } from './video_link.js';
import { LIVE, Viewing } from './viewing.js';

const MAX_NOTICES = 100;
const TICK_MS = 100;
const REMEMBER_EVERY_MS = 1000; // browsers limit how often a page may change its history
const REREAD_EVERY_MS = 3000;

const isMuted = () => localStorage.getItem('muted') === 'true';

// The choice outlasts the film, if the next has one of the same name.
function offer(select, options, apply) {
  select.hidden = options.length < 2;
  const names = options.map(([, name]) => name);
  for (const [place, option] of options.entries()) {
    if (names.indexOf(option[1]) < place) option[1] += ` ${place + 1}`;
  }
  select.replaceChildren(...options.map(([value, name]) => html('option', { value }, name)));
  select.selectedIndex = Math.max(0, options.findIndex(([, name]) => name === localStorage.getItem(select.id)));
  select.onchange = () => {
    localStorage.setItem(select.id, select.selectedOptions[0].text);
    apply();
  };
}

export class Player {
  // The second argument is the film's entry in the tab's history, and the third opens another title.
  constructor(token, { title, memory, bookmarks }, watch) {
    Object.assign(this, { dragging: false, bookmarks: new Set(bookmarks), gaps: [], closed: new AbortController() });
    const list = (path, query) => fetchJson(path, query, token);
    const viewing = this.viewing = new Viewing({
      now: () => performance.now(), date: () => Date.now(), random: Math.random, list,
      connect: () => this.output.connect(token, viewing),
    }, this, title, memory);
    this.next = new NextProgramme(byId('next'), list, watch);
    this.live = new LiveButton(byId('live'), () => viewing.jump(LIVE));

    byId('notices').replaceChildren();
    byId('unrecalled').hidden = true;
    this.showTitle(title);
    this.wireRemote();
    this.wireBar();
    this.wireSound();
    const { signal } = this.closed;
    addEventListener('pagehide', () => keepStill(byId('picture'), this.nameOfPicture), { signal });
    addEventListener('beforeunload', () => this.remember(), { signal });
    viewing.start();
    showStill(byId('picture'), this.nameOfPicture, () => viewing.isIdle && !signal.aborted);
    this.timers = [
      setInterval(() => this.tick(), TICK_MS),
      setInterval(() => this.remember(), REMEMBER_EVERY_MS),
      setInterval(() => this.followProgramme(list), REREAD_EVERY_MS)];
    this.followProgramme(list);
  }

  get nameOfPicture() {
    return `${this.title.id} ${byId('picture').dataset.frame}`;
  }

  get frameSeconds() {
    return this.title.length_s / this.title.frames;
  }

  close() {
    this.closed.abort();
    this.timers.forEach(clearInterval);
    const closing = this.viewing.leave();
    this.output.close();
    this.subtitles.close();
    this.next.close();
    return closing;
  }

  tick() {
    this.viewing.tick();
    const frame = Number(byId('picture').dataset.frame);
    this.live.showAt(frame, this.title);
    this.next.follow(this.title, this.viewing.label === 'The end' || frame * this.frameSeconds >= this.title.ends_at_s);
  }

  // A video element's viewing ends with its page, so its pass is of no use after a reload.
  remember() {
    const { memory } = this.viewing;
    // The tab is at another entry from the moment that Back is pressed.
    if (this.closed.signal.aborted || history.state?.title?.film !== this.title.film) return;
    remember({ title: this.title, memory: this.output.isVideo ? { ...memory, pass: null } : memory });
  }

  // At the start, and if the film turns out to have another edition or protection.
  showTitle(title) {
    this.output?.close();
    this.subtitles?.close();
    this.title = title;
    this.output = outputFor(title, {
      onShown: (frame) => this.show(frame),
      onSubtitles: (track, webvtt) => this.subtitles.add(track, webvtt),
      onSound: () => this.applySound(),
    });
    this.subtitles = new Subtitles(byId('cues'), (track) => this.viewing.askForSubtitles(track));
    this.missed = new MissedFilm(byId('missed'), this.frameSeconds, (back) => this.viewing.jump(back));
    document.title = `${title.name} – kvod`;
    byId('name').textContent = title.name;
    byId('player').classList.toggle('plain', this.output.isVideo);
    byId('seek').max = title.frames - 1;
    this.showPosition(this.viewing.isIdle ? this.viewing.frame ?? 0 : 0);
    this.showBar(this.viewing.target ?? 0);
    this.showMarks();
    this.wireLanguages();
    this.applySound();
  }

  // A box tells of a programme's edge and length, but a film at rest has none, nor has a video element.
  async followProgramme(list) {
    const { title, viewing } = this;
    if (!title.recording || (viewing.stage === 'open' && !this.output.isVideo)) return;
    const { titles: [now] } = await list('api/titles', { film: title.film }).catch(() => ({ titles: [] }));
    if (this.closed.signal.aborted || now?.id !== this.title.id) return;
    // A video element plays some seconds behind a box.
    const edge = now.live_edge - (this.output.isVideo ? viewing.framesIn(BEHIND_EDGE_S) : 0);
    this.title.recording = now.recording;
    this.showLive({ live_edge: now.recording ? edge : Infinity, frames: now.frames });
  }

  show(frame) {
    this.showPosition(frame);
    this.missed.shown(frame);
    this.viewing.shown(frame);
    if (this.viewing.stage === 'stopped') this.remember();
  }

  dropFrames() {
    this.output.dropFrames();
  }

  wireRemote() {
    const { viewing } = this;
    byId('toggle').onclick = byId('picture').onclick = byId('plain').onclick = () => viewing.toggle();
    byId('rewind').onclick = () => viewing.scan(-1);
    byId('forward').onclick = () => viewing.scan(1);
    byId('earlier').onclick = () => viewing.skip(-10);
    byId('later').onclick = () => viewing.skip(10);
    byId('bookmark').onclick = () => viewing.edit('bookmark');
    byId('full').hidden = !document.fullscreenEnabled;
    byId('full').onclick = () =>
      (document.fullscreenElement ? document.exitFullscreen() : byId('stage').requestFullscreen());
    listenToKeys(this.closed.signal);
  }

  wireBar() {
    const bar = byId('seek');
    bar.oninput = () => {
      this.dragging = true;
      this.showClock(Number(bar.value));
    };
    bar.onpointerup = bar.onblur = () => { this.dragging = false; };
    bar.onchange = () => {
      this.dragging = false;
      this.viewing.jump(Number(bar.value));
    };
  }

  wireSound() {
    byId('player').onclick = () => this.output.unsilence();
    byId('volume').value = localStorage.getItem('volume') ?? 1;
    byId('volume').oninput = () => {
      localStorage.setItem('volume', byId('volume').value);
      this.applySound();
    };
    byId('mute').onclick = () => {
      localStorage.setItem('muted', !isMuted() && !this.output.isSilenced);
      this.applySound();
    };
    this.applySound();
  }

  applySound() {
    const { isSilenced } = this.output;
    this.output.setVolume(isMuted() ? 0 : byId('volume').value ** 2);
    byId('mute').textContent = isMuted() || isSilenced ? 'Unmute' : 'Mute';
    byId('silent').hidden = isMuted() || !isSilenced;
  }

  wireLanguages() {
    const { audio_tracks: spoken, subtitles } = this.title;
    const apply = () => {
      const audio = Math.max(0, byId('audio').selectedIndex);
      this.output.chooseAudio(audio);
      const chosen = Number(byId('subtitles').value);
      const forced = subtitles.findIndex((track) => track.forced && [spoken[audio], 'und'].includes(track.language));
      this.subtitles.choose(chosen >= 0 ? chosen : forced);
    };
    offer(byId('audio'), this.output.hasAudioChoice ? [...audioNames(this.title).entries()] : [], apply);
    const written = [...subtitleNames(this.title, ' subtitles').entries()];
    offer(byId('subtitles'), [[-1, 'No subtitles'], ...written.filter(([track]) => !subtitles[track].forced)], apply);
    apply();
  }

  // A recording may be extended or stopped while it is watched.
  showLive({ live_edge: edge, frames = this.title.frames }) {
    this.live.follow(edge);
    if (frames === this.title.frames) return;
    Object.assign(this.title, { frames, length_s: frames * this.frameSeconds });
    byId('seek').max = frames - 1;
    this.showBar(Number(byId('seek').value));
    this.showMarks();
  }

  showNotice({ event, text, frame }) {
    const notices = byId('notices');
    const finished = event === 'saved' && frame === 0 && this.viewing.label === 'The end';
    notices.prepend(html('li', { class: event }, finished ? 'Finished' : text));
    if (notices.children.length > MAX_NOTICES) notices.lastChild.remove();

    if (event === 'bookmarked') this.bookmarks.add(frame);
    if (event === 'bookmark_removed') this.bookmarks.delete(frame);
    if (event === 'gap') this.gaps = [...this.gaps.slice(-MAX_NOTICES), frame];
    if (event === 'gap' && this.viewing.state !== 'scanning') this.missed.noteGap(frame);
    if (event === 'paused' || event === 'saved') this.remember();
    if (['bookmarked', 'bookmark_removed', 'gap'].includes(event)) this.showMarks();
  }

  // Null while the store has yet to answer.
  showStoredBookmarks(frames) {
    byId('unrecalled').hidden = Boolean(frames) || this.output.isVideo;
    if (frames) this.bookmarks = new Set(frames);
    this.showMarks();
  }

  showProblem(text) {
    showProblem(text);
  }

  showState(state, label) {
    const { stage, holds } = this.viewing;
    const standing = `${stage} ${holds}`;
    if (standing !== this.standing) this.remember();
    this.standing = standing;
    const action = this.viewing.isPausable ? 'Pause' : 'Play';
    if (byId('toggle').textContent !== action) byId('toggle').textContent = action;
    if (byId('player').dataset.state === state && byId('state').textContent === label) return;
    byId('player').dataset.state = state;
    byId('state').textContent = label;
    this.subtitles.choose(this.subtitles.track);
  }

  showPosition(frame) {
    byId('picture').dataset.frame = frame;
    this.subtitles.showAt((frame + 0.5) * this.frameSeconds);
    this.showBar(frame);
  }

  showBar(frame) {
    if (this.dragging) return;
    byId('seek').value = frame;
    this.showClock(frame);
  }

  showClock(frame) {
    byId('clock').textContent = `${clock(frame * this.frameSeconds)} / ${clock(this.title.length_s)}`;
  }

  showMarks() {
    const bookmarks = [...this.bookmarks].sort((a, b) => a - b);
    remember({ bookmarks });
    const mark = (kind) => (frame) => {
      const tick = html('i', { class: kind });
      tick.style.left = `${100 * frame / this.title.frames}%`;
      return tick;
    };
    byId('marks').replaceChildren(...bookmarks.map(mark('bookmarked')), ...this.gaps.map(mark('gap')));
    byId('bookmarks').replaceChildren(...bookmarks.map((frame) => {
      const button = html('button', { class: 'go' }, clock(frame * this.frameSeconds));
      button.onclick = () => this.viewing.jump(frame);
      const label = `Remove the bookmark at ${button.textContent}`;
      const remove = html('button', { class: 'remove', 'aria-label': label }, '×');
      remove.onclick = () => this.viewing.edit(`unbookmark ${frame}`);
      return html('span', {}, button, remove);
    }));
  }
}
