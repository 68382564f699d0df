// One film as the viewer means it to go, across controls, its end and lost connections.

import { Household, UNKNOWN } from './household.js';
import { Link } from './link.js';
import { remember } from './page.js';

const PATIENCE_MS = 600; // before the viewer is told that something is late
const STORE_PATIENCE_MS = 5000;
const DEAD_AFTER_MS = 15000;
const LONG_GONE_MS = 10000; // time enough to have gone on at another screen
const MOST_HELD_S = 3; // of film, between the box and the screen
const GAP_TOLD_MS = 5000;
const EFFECTS = ['playing', 'paused', 'scanning'];

// `state` is opening, playing, paused, scanning or closed. `view` is told of every change.
// `frame` is where the viewer is, and `seen` is on the screen; each is null until it is known.
// A viewing that is paused or closed may have no link, and then only the viewer opens it again.
// `pressed` holds from a press of the viewer's until its picture: any other opening is a reconnection.
export class Viewing {
  // `pass` is from before a reload.
  constructor(token, title, projector, view, pass) {
    Object.assign(this, { token, title, projector, view, frame: null, seen: null, speed: 0, failures: 0 });
    Object.assign(this, { pass, passIsOld: Boolean(pass), pressed: true });
    Object.assign(this, { edits: [], unanswered: 0, gapAt: -Infinity, household: new Household(token, title) });
    this.watchdog = setInterval(() => this.check(), PATIENCE_MS / 3);
  }

  // It resumes, which brings the bookmarks and the viewer's admission, and then goes to `frame`.
  // A reconnection opens at its frame, since that jump would count as a key of the viewer's.
  // `next` is a line for the remote once the picture is there.
  open(frame, next = null, resume = this.pressed || frame === null) {
    if (this.state !== 'opening') this.activeDate = Date.now();
    else if (frame !== this.target) this.dropBookmarks();
    this.hangUp();
    Object.assign(this, { target: frame, next, resuming: resume, frozen: true, unsure: false, gaveWay: false });
    const { token, title, pass } = this;
    const { name, film } = title;
    this.link = new Link({ token, title: name, film, pass, frame: resume ? null : frame, reconnect: !this.pressed }, {
      onFrame: (head, body) => this.frozen || this.projector.add(head, body),
      onSubtitles: (track, webvtt) => this.view.subtitles.add(track, webvtt),
      onNotice: (notice) => this.notice(notice),
      onLost: () => this.lose(),
    });
    this.enter('opening', this.failures ? 'Reconnecting' : 'Starting');
  }

  // Where the film has come to rest, or null if the viewer means it to move.
  get rest() {
    const { state, asked } = this;
    const frame = state === 'opening' ? this.target : asked?.target ?? this.frame;
    if (state === 'closed') return { state, frame, label: this.label };
    const paused = this.next === 'pause' || this.idle || (state === 'paused' && !asked && !this.interrupted);
    return paused ? { state: 'paused', frame } : null;
  }

  restAt({ state, frame, label = 'Stopped' }) {
    this.frame = frame;
    this.enter(state, state === 'paused' ? 'Paused' : label);
  }

  // A new session could displace another screen and undo its place, so a paused film asks for none.
  lose() {
    const idle = this.state === 'paused' && !this.asked && !this.interrupted;
    if (idle || this.state === 'closed') this.hangUp();
    else this.reconnect();
  }

  reconnect() {
    if (this.state !== 'opening') {
      this.target = this.asked?.target ?? this.frame;
      if (this.asked && this.asked.target === null) this.next = this.asked.line;
    }
    this.hangUp();
    this.enter('opening', this.unsure ? 'Waiting for the service: press Play to go on now' : 'Reconnecting');
    // The random part keeps a restarted gateway's viewers from all coming at once.
    const delay = Math.min(2000, 250 * 2 ** this.failures++) * (0.5 + Math.random());
    const retry = this.retry = setTimeout(async () => {
      const news = Date.now() - this.activeDate > LONG_GONE_MS && await this.household.newsSince(this);
      if (this.retry !== retry) return;
      this.unsure = news === UNKNOWN;
      if (news === null || this.unsure) this.reconnect();
      else if (news) this.giveWay(news);
      else this.open(this.target, this.next);
    }, delay);
  }

  giveWay(news) {
    this.gaveWay = true;
    this.failures = 0;
    if (this.edits.splice(0).length) this.notSaved('Not saved: the connection was lost');
    this.enter('paused', `Paused: ${news}`);
  }

  hangUp(lastLine = '') {
    clearTimeout(this.retry);
    if (this.link) this.closing = this.link.close(lastLine);
    this.link = this.asked = this.retry = null;
    this.projector.drop();
    if (this.unanswered > 0) this.notSaved('The connection was lost, so the change of bookmarks may not be saved');
    this.unanswered = 0;
  }

  close() {
    clearInterval(this.watchdog);
    this.hangUp('quit');
  }

  get idle() {
    return this.state === 'closed' || (this.state === 'paused' && !this.link);
  }

  // Whether the next toggle would pause. Until the first picture there is nothing to hold.
  get pausable() {
    if (this.unsure) return false;
    return this.state === 'playing' || (this.state === 'opening' && this.seen !== null && this.next !== 'pause');
  }

  toggle() {
    this.pressed = true;
    if (this.idle) this.open(this.state === 'closed' ? null : this.frame);
    else if (this.state === 'playing') this.pause();
    else if (this.pausable) this.control('pause');
    else if (this.state === 'paused' && this.next === 'pause') this.playOn();
    else this.control('play');
  }

  // The picture stops now, however long the gateway takes to hear of it. A seek that waits is kept:
  // the box pauses at its target, and so does the page if the box never hears of either.
  pause() {
    this.frame = this.asked?.target ?? this.frame;
    this.view.showBar(this.frame);
    this.frozen = this.pausing = true;
    this.asked = null;
    this.projector.drop();
    this.link.press('pause');
    this.enter('paused', 'Paused');
  }

  // The box is on its way to show the frame of a pause, and need not stop there after all.
  playOn() {
    this.next = null;
    this.enter('playing', '');
  }

  jump(frame) {
    this.pressed = true;
    this.activeDate = Date.now();
    if (this.idle || this.state === 'opening') this.open(frame);
    else this.control(`jump ${frame}`, frame);
  }

  skip(seconds) {
    this.pressed = true;
    const line = `skip ${seconds}`;
    if (this.state === 'opening' && this.target !== null) {
      this.activeDate = Date.now();
      this.open(Math.max(0, this.target + this.framesIn(seconds)), this.next);
    } else if (!this.idle) this.control(line, this.frameAfter(seconds));
    else if (this.frame === null) this.open(null, line);
    else this.open(this.frameAfter(seconds));
  }

  scan(direction) {
    this.pressed = true;
    const line = `scan ${direction * Math.min(32, Math.max(4, 2 * this.speed * direction))}`;
    if (this.idle) this.open(this.frameAfter(this.state === 'closed' ? -2 : 0), line);
    else this.control(line);
  }

  // For a line that changes the bookmarks. That must not take the film back from another screen.
  save(line) {
    if (this.idle && this.state === 'paused' && !this.gaveWay && this.frame !== null) {
      this.pressed = false; // so the cluster refuses it if another screen has taken over
      this.open(this.frame, 'pause');
    } else if (this.idle) {
      this.notSaved('Not saved: press Play first, since the film is no longer open here');
      return;
    }
    this.view.showNotice({ event: 'saving', text: 'Changing the bookmarks' });
    this.edits.push(line);
    if (this.state !== 'opening') this.sendEdits();
  }

  // They would be set where the film goes on, which is no longer where they were asked for.
  dropBookmarks() {
    if (this.edits.includes('bookmark')) this.notSaved('Not saved: the film was moved before it was open again');
    this.edits = this.edits.filter((line) => line !== 'bookmark');
  }

  sendEdits() {
    this.unanswered += this.edits.length;
    for (const line of this.edits.splice(0)) this.link.press(line);
  }

  notSaved(text) {
    this.view.showNotice({ event: 'not_saved', text });
  }

  askForSubtitles(track) {
    if (this.link && this.state !== 'opening') this.link.press(`subtitles ${track}`);
  }

  framesIn(seconds) {
    return Math.round(seconds * this.title.frames / this.title.length_s);
  }

  frameAfter(seconds) {
    const from = this.asked?.target ?? this.frame;
    return from === null ? null : Math.max(0, from + this.framesIn(seconds));
  }

  // `target` is where it leads, in case the connection is lost before it takes effect.
  control(line, target = null) {
    this.activeDate = this.shownDate = Date.now();
    if (this.unsure) {
      this.open(this.target, line);
    } else if (this.state === 'opening') {
      this.next = line;
    } else {
      this.next = null;
      this.asked = { line, target, at: performance.now() };
      this.link.press(line);
    }
  }

  shown(frame) {
    this.frame = this.seen = frame;
    this.shownAt = performance.now();
    this.noteActivity();
    // The last frames come after the close.
    if (history.state?.rest?.state === 'closed') remember({ rest: this.rest });
    if (!this.link) return;
    this.link.frame = frame;
    if (!this.asked) this.pressed = false;
    this.sendEdits();
    const next = this.next;
    this.next = null;
    if (next === 'pause') this.pause();
    else if (next && next !== 'play') this.control(next);
  }

  // A browser that wakes shows the frames that it held, which is no sign of a live viewing.
  noteActivity() {
    const now = Date.now();
    if (now - this.shownDate > LONG_GONE_MS) this.heldFrames = this.framesIn(MOST_HELD_S);
    this.shownDate = now;
    if (this.heldFrames > 0) this.heldFrames--;
    else this.activeDate = now;
  }

  notice(notice) {
    const { event, text, frame, pass } = notice;
    if (event === 'recalled') {
      this.view.showStoredBookmarks(notice.bookmarks);
      return;
    }
    this.view.showNotice(notice);
    if ('live_edge' in notice) this.view.showLive(notice);
    this.pass = pass ?? this.pass;
    // A viewing that is over has no pass, so a reload cannot begin a retired film again.
    if (pass || event === 'closed') remember({ pass });
    if (event === 'admitted' && notice.title && notice.title.id !== this.title.id) {
      const isFromStart = this.target === 0 && this.frame === null; // which is no place in the old master
      const later = isFromStart ? 0 : notice.title.place_shift - (this.title.place_shift ?? 0);
      const keepsPlace = this.target !== null && notice.title.film === this.title.film;
      this.view.showNewMaster(notice.title, keepsPlace ? Math.max(0, this.target + later) : null);
    } else if (event === 'admitted') {
      this.view.showStoredBookmarks(this.resuming ? notice.bookmarks : null);
      this.household.screens = notice.screens;
      this.resuming = this.pausing = this.passIsOld = false;
      this.failures = this.heldFrames = 0;
      this.shownDate = Date.now();
      if (this.target === null || this.target === frame) this.takeEffect({ event: 'playing', frame });
      else this.link.press(`jump ${this.target}`);
    } else if (EFFECTS.includes(event)) {
      this.takeEffect(notice);
    } else if (event === 'saved') {
      this.saved = frame;
    } else if (event.startsWith('bookmark') || event === 'not_saved') {
      this.unanswered = Math.max(0, this.unanswered - 1);
    } else if (event === 'gap') {
      this.gapAt = performance.now();
    } else if (event === 'interrupted') {
      this.interrupted = true;
      this.enter('paused', 'No service');
    } else if (event === 'refused' && notice.may_pass && this.failures) {
      this.reconnect();
    } else if (event === 'refused' && !notice.may_pass && (this.passIsOld || (this.pass && this.pressed))) {
      // That viewing is over, but the name may be a new master's.
      this.pass = this.passIsOld = false;
      this.open(this.target, this.next);
    } else if (event === 'closed' || event === 'refused') {
      this.failures = 0;
      this.asked = null;
      if (this.edits.splice(0).length) this.notSaved('Not saved: the film could not be opened');
      this.enter('closed', text);
    }
  }

  takeEffect({ event, speed, frame, automatic }) {
    if (this.pausing && event !== 'paused') return;
    if (!this.pausing) this.asked = null;
    this.pausing = this.interrupted = false;
    this.frozen = event === 'paused';
    this.link.frame = -1;
    if (!automatic) this.projector.drop();
    // A pause may overtake the first picture of a seek, which the box must then show.
    const unseen = this.seen === null || Math.abs(frame - this.seen) > 1;
    if (event !== 'paused' || unseen) this.frame = frame;
    if (event === 'paused' && unseen && !this.asked) {
      this.control(`jump ${frame}`, frame);
      this.next = 'pause';
    }
    if (event === 'paused' && !unseen) this.view.showBar(this.seen);
    if (event === 'scanning') {
      this.enter(event, `${speed > 0 ? 'Forward' : 'Rewind'} ${Math.abs(speed)}×`, speed);
    } else if (event === 'paused' || this.next === 'pause') {
      this.enter('paused', 'Paused');
    } else {
      this.enter(event, '');
    }
  }

  enter(state, label, speed = 0) {
    Object.assign(this, { state, label, speed, shownAt: performance.now() });
    this.view.showState(state, label);
  }

  check() {
    if (!this.link || this.state === 'closed') return;
    const now = performance.now();
    const moving = this.state === 'playing' || this.state === 'scanning';
    const silence = now - this.link.heardAt;
    const waited = this.asked ? now - this.asked.at : 0;
    if (this.resuming && this.target !== null && silence > STORE_PATIENCE_MS) {
      this.open(this.target, this.next, false); // a given frame needs no store
    } else if (Math.min(silence, this.state === 'paused' ? waited : Infinity) > DEAD_AFTER_MS) {
      this.reconnect();
    } else if (now - this.gapAt < GAP_TOLD_MS && moving) {
      this.view.showState(this.state, 'Part of the film is missing');
    } else if (waited > PATIENCE_MS) {
      this.view.showState(this.state, 'Waiting');
    } else {
      const late = moving && now - this.shownAt > PATIENCE_MS;
      this.view.showState(this.state, late ? 'Buffering' : this.label);
    }
  }
}
