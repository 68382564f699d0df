// The player's part of the page: the remote control, and what the box at the gateway reports.

import { byId, clock, html, showProblem } from './page.js';
import { Projector } from './projector.js';
import { Subtitles } from './subtitles.js';
import { audioNames, subtitleNames } from './track_names.js';
import { Viewing } from './viewing.js';

const MAX_NOTICES = 100;
const KEYS = {
  ' ': 'toggle', ArrowLeft: 'earlier', ArrowRight: 'later', r: 'rewind', f: 'forward', b: 'bookmark', m: 'mute',
};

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
  constructor(token, title, frame, pass) {
    Object.assign(this, { title, dragging: false, muted: false, bookmarks: new Set(), gaps: [] });
    this.frameSeconds = title.length_s / title.frames;
    this.projector = new Projector(byId('picture'), 1000 * this.frameSeconds,
      (shown) => {
        this.showPosition(shown);
        this.viewing.shown(shown);
      },
      (error) => showProblem(`This browser cannot decode the film: ${error.message}`));
    this.viewing = new Viewing(token, title, this.projector, this, pass);
    this.subtitles = new Subtitles(byId('cues'), (track) => this.viewing.askForSubtitles(track));

    byId('notices').replaceChildren();
    byId('seek').max = title.frames - 1;
    this.showPosition(0);
    this.showMarks();
    this.wireRemote();
    this.wireSound();
    this.wireLanguages();
    this.viewing.open(frame);
  }

  close() {
    this.viewing.close();
    this.projector.close();
    this.subtitles.close();
    document.onkeydown = null;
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
    byId('seek').oninput = () => { this.dragging = true; };
    byId('seek').onpointerup = byId('seek').onblur = () => { this.dragging = false; };
    byId('seek').onchange = () => {
      this.dragging = false;
      viewing.jump(Number(byId('seek').value));
    };
    document.onkeydown = (event) => {
      if (!KEYS[event.key] || event.ctrlKey || event.metaKey || event.altKey) return;
      if (event.target.matches('#volume') && event.key.startsWith('Arrow')) return;
      if (event.target.matches('select') && event.key !== ' ') return;
      event.preventDefault();
      byId(KEYS[event.key]).click();
    };
  }

  wireSound() {
    const { speaker } = this.projector;
    const apply = () => {
      speaker.volume.gain.value = this.muted ? 0 : byId('volume').value ** 2;
      byId('mute').textContent = this.muted || speaker.blocked ? 'Unmute' : 'Mute';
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

  showNotice({ event, text, frame, bookmarks, pass }, resumed = false) {
    const notices = byId('notices');
    notices.prepend(html('li', { class: event }, text));
    if (notices.children.length > MAX_NOTICES) notices.lastChild.remove();

    // A viewing that is over has no pass, so a reload cannot begin a retired film again.
    if (event === 'admitted' || event === 'closed') history.replaceState({ ...history.state, pass }, '');
    if (event === 'admitted' && resumed) this.bookmarks = new Set(bookmarks);
    if (event === 'bookmarked') this.bookmarks.add(frame);
    if (event === 'bookmark_removed') this.bookmarks.delete(frame);
    if (event === 'gap') this.gaps = [...this.gaps.slice(-MAX_NOTICES), frame];
    if (['admitted', 'bookmarked', 'bookmark_removed', 'gap'].includes(event)) this.showMarks();
  }

  // The page had described an earlier one, whose length and tracks may differ. It begins again.
  showNewMaster(title, frame) {
    history.replaceState({ title, frame }, '');
    dispatchEvent(new PopStateEvent('popstate'));
  }

  showState(state, label) {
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
    byId('clock').textContent = `${clock(frame * this.frameSeconds)} / ${clock(this.title.length_s)}`;
    this.showBar(frame);
  }

  showBar(frame) {
    if (!this.dragging) byId('seek').value = frame;
  }

  showMarks() {
    const bookmarks = [...this.bookmarks].sort((a, b) => a - b);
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
