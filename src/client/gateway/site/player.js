// The player's part of the page: the remote control, and what the box at the gateway reports.

import { listenToKeys } from './keys.js';
import { LiveButton } from './live.js';
import { MissedFilm } from './missed.js';
import { byId, clock, html, remember, showProblem } from './page.js';
import { Projector } from './projector.js';
import { keepStill, showStill } from './still.js';
import { Subtitles } from './subtitles.js';
import { audioNames, subtitleNames } from './track_names.js';
import { Viewing } from './viewing.js';

const MAX_NOTICES = 100;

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
  // The second argument is the film's entry in the tab's history.
  constructor(token, { title, frame, pass, rest, bookmarks }) {
    Object.assign(this, { title, dragging: false, muted: false, bookmarks: new Set(bookmarks), gaps: [] });
    this.closed = new AbortController();
    this.frameSeconds = title.length_s / title.frames;
    this.projector = new Projector(byId('picture'), 1000 * this.frameSeconds,
      (shown) => {
        this.showPosition(shown);
        this.missed.shown(shown);
        this.viewing.shown(shown);
      },
      (error) => showProblem(`This browser cannot decode the film: ${error.message}`));
    this.viewing = new Viewing(token, title, this.projector, this, pass);
    this.subtitles = new Subtitles(byId('cues'), (track) => this.viewing.askForSubtitles(track));
    this.missed = new MissedFilm(byId('missed'), this.frameSeconds, (back) => this.viewing.jump(back));
    this.live = new LiveButton(byId('live'), this.frameSeconds, (frame) => this.viewing.jump(frame));

    byId('notices').replaceChildren();
    byId('unrecalled').hidden = true;
    byId('seek').max = title.frames - 1;
    this.showPosition(rest?.frame ?? 0);
    this.showMarks();
    this.wireRemote();
    this.wireBar();
    this.wireSound();
    this.wireLanguages();
    addEventListener('pagehide', () => keepStill(byId('picture'), this.nameOfPicture), { signal: this.closed.signal });
    if (rest) {
      this.viewing.restAt({ state: 'paused', frame: null, ...rest }); // a plain player notes no more than `true`
      showStill(byId('picture'), this.nameOfPicture, () => this.viewing.idle && !this.closed.signal.aborted);
    } else {
      this.viewing.open(frame);
    }
  }

  get nameOfPicture() {
    return `${this.title.id} ${byId('picture').dataset.frame}`;
  }

  close() {
    this.viewing.close();
    this.projector.close();
    this.subtitles.close();
    this.live.close();
    this.closed.abort();
    return this.viewing.closing;
  }

  wireRemote() {
    const { viewing } = this;
    byId('toggle').onclick = byId('picture').onclick = () => viewing.toggle();
    byId('rewind').onclick = () => viewing.scan(-1);
    byId('forward').onclick = () => viewing.scan(1);
    byId('earlier').onclick = () => viewing.skip(-10);
    byId('later').onclick = () => viewing.skip(10);
    byId('bookmark').onclick = () => viewing.save('bookmark');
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
    const { speaker } = this.projector;
    const apply = () => {
      speaker.volume.gain.value = this.muted ? 0 : byId('volume').value ** 2;
      byId('mute').textContent = this.muted || speaker.blocked ? 'Unmute' : 'Mute';
      byId('silent').hidden = this.muted || !speaker.blocked;
    };
    byId('player').onclick = () => speaker.unblock();
    byId('volume').oninput = speaker.context.onstatechange = apply;
    byId('mute').onclick = () => {
      this.muted = !this.muted && !speaker.blocked;
      apply();
    };
    apply();
  }

  wireLanguages() {
    const { audio_tracks: spoken, subtitles } = this.title;
    const apply = () => {
      const audio = this.projector.audioTrack = byId('audio').selectedIndex;
      const chosen = Number(byId('subtitles').value);
      const forced = subtitles.findIndex((track) => track.forced && [spoken[audio], 'und'].includes(track.language));
      this.subtitles.choose(chosen >= 0 ? chosen : forced);
    };
    offer(byId('audio'), [...audioNames(this.title).entries()], apply);
    const written = [...subtitleNames(this.title, ' subtitles').entries()];
    offer(byId('subtitles'), [[-1, 'No subtitles'], ...written.filter(([track]) => !subtitles[track].forced)], apply);
    apply();
  }

  // A recording may be extended or stopped while it is watched.
  showLive(notice) {
    Object.assign(this.title, { frames: notice.frames, length_s: notice.frames * this.frameSeconds });
    byId('seek').max = notice.frames - 1;
    this.live.follow(notice);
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
    if (['bookmarked', 'bookmark_removed', 'gap'].includes(event)) this.showMarks();
  }

  // Null while the store has yet to answer.
  showStoredBookmarks(frames) {
    byId('unrecalled').hidden = Boolean(frames);
    if (frames) this.bookmarks = new Set(frames);
    this.showMarks();
  }

  // The page had described an earlier one, whose length and tracks may differ. It begins again.
  showNewMaster(title, frame) {
    history.replaceState({ title, frame }, '');
    dispatchEvent(new PopStateEvent('popstate'));
  }

  showState(state, label) {
    remember({ rest: this.viewing.rest });
    const action = this.viewing.pausable ? 'Pause' : 'Play';
    if (byId('toggle').textContent !== action) byId('toggle').textContent = action;
    if (byId('player').dataset.state === state && byId('state').textContent === label) return;
    byId('player').dataset.state = state;
    byId('state').textContent = label;
    this.subtitles.choose(this.subtitles.track);
  }

  showPosition(frame) {
    byId('picture').dataset.frame = frame;
    this.subtitles.showAt((frame + 0.5) * this.frameSeconds);
    this.live.showAt(frame);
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
      remove.onclick = () => this.viewing.save(`unbookmark ${frame}`);
      return html('span', {}, button, remove);
    }));
  }
}
