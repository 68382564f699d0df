// One film as the viewer means it to go, across keys, reloads, lost connections and its end. It
// serves clear and protected films alike, and has no DOM, clock or socket. Its rules:
//
// - Only a fresh key begins a viewing. All else goes on with the old one, if there is one.
// - Every line to the gateway has the date of the key that led to it.
// - Nothing is opened for an old key, or after a long silence, before the household has been asked.
// - "Live" and "the start" are words until the gateway has resolved them.
//
// tests/page/model.js checks these in any order of events.

import { Household, OUT_OF_REACH, UNKNOWN } from './household.js';

// Where a viewer can ask to go, besides a frame.
export const SAVED = 'saved';
export const START = 'start';
export const LIVE = 'live';

export const LATE_MS = 2500; // a key this old says nothing of where the viewer is now
const PATIENCE_MS = 600; // before the viewer is told that something is late
const LONG_GONE_MS = 10000; // time enough to have gone on at another screen
const DEAD_AFTER_MS = 15000;
const MOST_HELD_S = 3; // of film, between the box and the screen
const GAP_TOLD_MS = 5000;
const EFFECTS = ['playing', 'paused', 'scanning'];
const OVER = 'The programme is over, so it plays from where you left off.';

// `stage` is one of:
//
//   resting  paused, with no link     waiting  to connect again      open    admitted
//   stopped  ended or refused         asking   the household first   errand  resting, with a link
//                                     opening  a link                        for bookmarks alone
//
// `frame` is where the viewer is, and `seen` is on the screen; each is null until it is known.
// `goal` is where a key has asked to go, until the gateway has gone there.
// `pressedAt` is the date of the last key, until its picture has come.
// `returnedAt` is that of a reload or key that a reconnection has yet to be told of.
// While it is open, `box` is moving, pausing or paused, and `asked` is the line whose effect is due.
//
// `world` has `now()`, which never leaps; `date()`, which also counts sleep; `random()`;
// `list(path, query)`; and `connect(viewing)`, which returns a link. Its owner calls `tick` often.
export class Viewing {
  // `memory` is `{ goal }` for a key on a card, or else this class's own, from the tab's history.
  constructor(world, view, title, memory) {
    Object.assign(this, { world, view, title, household: new Household(world.list) });
    Object.assign(this, { frame: null, seen: null, goal: null, saved: null, pass: null, screens: null });
    Object.assign(this, { link: null, asked: null, pressedAt: null, askedAt: -Infinity, activeAt: null });
    Object.assign(this, { edits: [], unanswered: 0, failures: 0, speed: 0, offset: 0, gapAt: -Infinity });
    Object.assign(this, { stage: 'resting', label: '' }, memory);
    this.holds = this.stage === 'resting'; // the viewer means the picture to stand
  }

  start() {
    if (this.stage === 'stopped' || (this.holds && this.activeAt !== null)) {
      this.enter(this.stage, this.label);
    } else if (this.activeAt === null) {
      this.press();
      this.holds = false;
      this.connect();
    } else {
      // A reload shows that somebody is there, and asks for nothing new. With no pass it can only
      // begin a viewing, which is as old as the last picture.
      if (this.pass) this.returnedAt = this.world.date();
      else this.pressedAt = this.activeAt;
      if (!this.pass && this.goal === null) this.goal = SAVED;
      this.connect();
    }
  }

  // What a reload needs. A film that has stopped has no pass, so a retired one cannot begin again.
  get memory() {
    const { frame, goal, saved, screens, activeAt } = this;
    if (this.stage === 'stopped') return { stage: 'stopped', label: this.label, frame, activeAt };
    const common = { frame, goal, saved, screens, activeAt, pass: this.pass };
    return { ...common, stage: this.holds ? 'resting' : 'waiting', label: this.holds ? 'Paused' : '' };
  }

  // For the viewer: opening, playing, paused, scanning or closed.
  get state() {
    return { resting: 'paused', errand: 'paused', stopped: 'closed', open: this.effect }[this.stage] ?? 'opening';
  }

  get isIdle() {
    return ['resting', 'errand', 'stopped'].includes(this.stage);
  }

  // Whether the next toggle would pause. Until the first picture there is nothing to hold.
  get isPausable() {
    if (this.state !== 'opening') return this.state === 'playing';
    return this.seen !== null && !this.holds && !this.isUnsure;
  }

  get takesFrames() {
    return this.stage === 'stopped' || (this.stage === 'open' && this.box === 'moving');
  }

  // The frame that the viewer means to be at, or null if only the gateway knows it.
  get target() {
    if (this.goal === START) return 0;
    return typeof this.goal === 'string' ? null : this.goal ?? this.frame;
  }

  // The viewer's keys.

  toggle() {
    const pauses = this.isPausable;
    this.press();
    this.holds = pauses;
    if (this.stage === 'stopped') this.goal = SAVED;
    if (pauses) this.pause();
    else if (this.stage !== 'open') this.connect();
    else if (this.state === 'paused' && this.box === 'moving') this.playOn();
    else this.order('play');
  }

  jump(goal) {
    this.press();
    this.holds = false;
    this.aimAt(goal);
    this.stage === 'open' ? this.order(this.lineToGoal()) : this.connect();
  }

  skip(seconds) {
    const { target, offset } = this;
    this.press();
    if (this.state !== 'opening') this.holds = false;
    if (target === null) this.offset = offset + seconds;
    else this.aimAt(target + this.framesIn(seconds));
    this.stage === 'open' ? this.order(`skip ${seconds}`) : this.connect();
  }

  scan(direction) {
    const line = `scan ${direction * Math.min(32, Math.max(4, 2 * this.speed * direction))}`;
    if (this.stage === 'stopped' && this.frame !== null) this.aimAt(this.frame - this.framesIn(2));
    this.press();
    this.holds = false;
    this.nextScan = line;
    this.stage === 'open' ? this.order(line) : this.connect();
  }

  // For a line that changes the bookmarks. That never takes the film back from another screen.
  edit(line) {
    if (this.stage === 'stopped' || (this.isIdle && (!this.pass || this.target === null))) {
      this.notSaved('press Play first, since the film is no longer open here');
      return;
    }
    this.view.showNotice({ event: 'saving', text: 'Changing the bookmarks' });
    this.edits.push({ line, at: this.world.date() });
    if (this.stage === 'resting') this.dial('errand', this.label);
    else if (this.stage === 'open' || (this.stage === 'errand' && this.isAdmitted)) this.sendEdits();
  }

  askForSubtitles(track) {
    if (this.stage === 'open') this.link.send(`subtitles ${track}`);
  }

  // Settles once the gateway has heard of it.
  leave() {
    const closing = this.hangUp(this.stage === 'errand' ? '' : 'quit');
    this.stage = 'stopped';
    return closing;
  }

  press() {
    this.pressedAt = this.activeAt = this.shownDate = this.world.date();
    this.nextScan = this.returnedAt = this.heldLateFor = null;
    this.isUnsure = false;
  }

  aimAt(goal) {
    // They would be set where the film goes on, which is no longer where they were asked for.
    if (this.edits.some(({ line }) => line === 'bookmark')) {
      this.notSaved('the film was moved before it was open again');
    }
    this.edits = this.edits.filter(({ line }) => line !== 'bookmark');
    this.goal = goal <= 0 ? START : goal;
    this.offset = 0;
  }

  // The picture stops now, however long the gateway takes to hear of it. A seek that waits is kept:
  // the box pauses at its goal, and so does the page if the box never hears of either.
  pause() {
    if (this.target !== null) this.view.showBar(this.target);
    if (this.stage === 'open') this.hold();
    else if (this.goal === null && !this.edits.length) this.rest();
  }

  // The box is on its way to show the frame of a pause, and need not stop there after all.
  playOn() {
    this.link.send('play', this.ageOf(this.pressedAt));
    this.effect = 'playing';
    this.enter('open', '');
  }

  // What is said to a box that is open.

  order(line) {
    this.nextScan = null;
    this.asked = { line, at: this.world.now() };
    this.link.send(line, this.ageOf(this.pressedAt));
  }

  hold() {
    Object.assign(this, { box: 'pausing', effect: 'paused', asked: null });
    this.view.dropFrames();
    this.link.send('pause', this.ageOf(this.pressedAt));
    this.enter('open', 'Paused');
  }

  // A picture that was reached late is newer than its key. A bookmark must not make it the place.
  sendEdits() {
    this.unanswered += this.edits.length;
    for (const { line, at } of this.edits.splice(0)) {
      this.link.send(line, this.ageOf(this.state === 'paused' ? this.pressedAt ?? this.heldLateFor ?? at : at));
    }
  }

  lineToGoal() {
    return this.goal === LIVE ? 'live' : `jump ${this.target}`;
  }

  ageOf(date) {
    return Math.max(0, this.world.date() - (date ?? this.activeAt));
  }

  framesIn(seconds) {
    return Math.round(seconds * this.title.frames / this.title.length_s);
  }

  // Getting a link, and losing it.

  get hasFreshKey() {
    return this.pressedAt !== null && this.ageOf(this.pressedAt) <= LATE_MS;
  }

  // Whether another screen may have been used since the viewer was last known to be here.
  get mustAsk() {
    const oldest = this.pressedAt ?? this.returnedAt ?? this.edits[0]?.at;
    const isOld = this.ageOf(this.activeAt) > LONG_GONE_MS || (oldest !== undefined && this.ageOf(oldest) > LATE_MS);
    return isOld && this.ageOf(this.askedAt) > LATE_MS;
  }

  // A link that is on its way is left to come. It is told of any later key when it has.
  connect() {
    if (this.stage === 'opening') return;
    const label = this.isUnsure ? this.label : this.failures ? 'Reconnecting' : 'Starting';
    if (this.mustAsk) this.askHousehold(label);
    else this.dial('opening', this.failures ? 'Reconnecting' : 'Starting');
  }

  dial(stage, label) {
    this.hangUp();
    this.isUnsure = false;
    this.link = this.world.connect(this);
    this.enter(stage, label);
  }

  async askHousehold(label) {
    this.hangUp();
    const question = this.question = { at: this.world.date() };
    this.enter('asking', label);
    const news = await this.household.newsSince(this, () => this.ageOf(this.activeAt) / 1000);
    if (this.question !== question) return;
    this.isUnsure = news === UNKNOWN;
    if (news === UNKNOWN || news === OUT_OF_REACH) {
      this.retry();
    } else if (news) {
      this.giveWay(news);
    } else {
      this.askedAt = question.at; // an answer that was itself held up is asked for again
      this.stage = 'waiting';
      this.connect();
    }
  }

  retry() {
    this.hangUp();
    // The random part keeps a restarted gateway's viewers from all coming at once.
    this.retryAt = this.world.now() + Math.min(2000, 250 * 2 ** this.failures++) * (0.5 + this.world.random());
    this.enter('waiting', this.isUnsure ? 'Waiting for the service: press Play to go on now' : 'Reconnecting');
  }

  giveWay(news) {
    this.dropEdits('the connection was lost');
    this.rest(`Paused: ${news}`);
  }

  rest(label = 'Paused') {
    this.hangUp();
    Object.assign(this, { holds: true, failures: 0, pressedAt: null, returnedAt: null, isUnsure: false });
    this.enter('resting', label);
  }

  stop(label) {
    Object.assign(this, { failures: 0, asked: null, goal: null, pressedAt: null, holds: false });
    this.dropEdits('the film could not be opened');
    this.enter('stopped', label);
  }

  hangUp(lastLine = '') {
    const closing = this.link?.close(lastLine);
    if (this.link) this.view.dropFrames();
    Object.assign(this, { link: null, asked: null, question: null, sent: null, isAdmitted: false });
    if (this.unanswered > 0) {
      this.view.showNotice({
        event: 'not_saved', text: 'The connection was lost, so the change of bookmarks may not be saved',
      });
    }
    this.unanswered = 0;
    return closing;
  }

  dropEdits(why) {
    if (this.edits.splice(0).length) this.notSaved(why);
  }

  notSaved(why) {
    this.view.showNotice({ event: 'not_saved', text: `Not saved: ${why}` });
  }

  // From the link.

  // The gateway has just answered. Returns what to ask it for, or null if the link has been closed.
  opening() {
    const errand = this.stage === 'errand';
    if (!errand && this.mustAsk) {
      this.askHousehold(this.label);
      return null;
    }
    const { name, film, id } = this.title;
    const frame = this.goal === LIVE ? LIVE : this.target;
    const reconnect = this.pressedAt === null || (Boolean(this.pass) && !this.hasFreshKey);
    this.sent = { goal: this.goal, pressedAt: reconnect ? null : this.pressedAt };
    return { title: name, film, edition: id, pass: this.pass, frame, reconnect, errand };
  }

  // A new session could displace another screen and undo its place, so a paused film asks for none.
  lose() {
    if (this.stage === 'stopped') {
      this.hangUp();
    } else if (this.stage === 'errand') {
      this.dropEdits('the connection was lost');
      this.rest(this.label);
    } else if (this.holds && this.stage === 'open') {
      this.rest();
    } else {
      if (this.asked?.line.startsWith('scan')) this.nextScan = this.asked.line;
      this.retry();
    }
  }

  // The browser plays nothing until the viewer has touched the page.
  block() {
    this.rest();
  }

  shown(frame) {
    this.frame = this.seen = frame;
    this.shownAt = this.world.now();
    if (this.stage !== 'open') return; // the last frames come after the close
    this.noteActivity();
    this.link.shows(frame);
    if (this.asked) return;
    if (this.returnedAt) this.link.send('play', this.ageOf(this.returnedAt));
    this.returnedAt = null;
    this.sendEdits();
    if (this.holds) this.hold();
    else if (this.nextScan) this.order(this.nextScan);
    else this.pressedAt = null;
  }

  // A browser that wakes shows the frames that it held, which is no sign of a live viewing.
  noteActivity() {
    const date = this.world.date();
    if (date - this.shownDate > LONG_GONE_MS) this.heldFrames = this.framesIn(MOST_HELD_S);
    this.shownDate = date;
    if (this.heldFrames > 0) this.heldFrames--;
    else if (!this.holds) this.activeAt = date;
  }

  notice(notice) {
    const { event } = notice;
    this.pass = notice.pass ?? this.pass;
    this.saved = (event === 'saved' ? notice.frame : notice.saved) ?? this.saved;
    if (event === 'recalled') return this.view.showStoredBookmarks(notice.bookmarks);
    if (event === 'changed' || (event === 'admitted' && notice.title && notice.title.id !== this.title.id)) {
      return this.follow(notice.title);
    }
    if (event === 'over') return this.missProgramme();
    if (event.startsWith('bookmark') || event === 'not_saved') this.unanswered = Math.max(0, this.unanswered - 1);
    if (this.stage === 'errand') return this.runErrand(notice);
    this.view.showNotice(notice);
    if ('live_edge' in notice) this.view.showLive(notice);
    if (event === 'admitted') this.admit(notice);
    else if (event === 'refused') this.refuse(notice);
    else if (event === 'closed') this.stop(notice.text);
    else if (event === 'gap') this.gapAt = this.world.now();
    else if (this.stage !== 'open') return undefined;
    else if (event === 'interrupted') this.interrupt();
    else if (EFFECTS.includes(event)) this.takeEffect(notice);
    return undefined;
  }

  admit({ frame, bookmarks, screens }) {
    const { sent, offset } = this;
    this.view.showStoredBookmarks(this.target === null && sent.goal !== LIVE ? bookmarks : null);
    Object.assign(this, { screens, box: 'moving', failures: 0, heldFrames: 0, shownDate: this.world.date() });
    // An opening that the viewer chose needs no more. Any other has yet to be told of the key.
    const hasNewKey = sent.pressedAt !== this.pressedAt;
    const goal = this.goal === sent.goal ? null : this.goal;
    this.takeEffect({ event: 'playing', frame });
    if (goal !== null && goal !== SAVED) this.goal = goal;
    else if (offset) this.aimAt(frame + this.framesIn(offset));
    const { nextScan } = this;
    if (this.goal !== null) this.order(this.lineToGoal());
    else if (hasNewKey) this.returnedAt = this.pressedAt;
    this.nextScan = nextScan;
  }

  refuse({ text, may_pass: mayPass }) {
    if (mayPass && this.failures) {
      this.retry();
    } else if (!mayPass && this.pass && (this.hasFreshKey || this.sent?.pressedAt)) {
      // That viewing is over, and the viewer has asked for the film all the same.
      this.pass = null;
      this.stage = 'waiting';
      this.connect();
    } else {
      this.stop(text);
    }
  }

  runErrand(notice) {
    const { event } = notice;
    if (event === 'admitted') {
      this.isAdmitted = true;
      this.sendEdits();
    } else if (event === 'refused' || event === 'closed') {
      this.dropEdits('press Play first, since the film is no longer open here');
      this.rest(this.label);
    } else if (event.startsWith('bookmark') || event === 'not_saved') {
      this.view.showNotice(notice);
      if (!this.unanswered) this.rest(this.label);
    }
  }

  missProgramme() {
    this.view.showProblem(OVER);
    this.view.showLive({ live_edge: Infinity });
    if (this.stage === 'open') {
      if (this.goal !== LIVE) return;
      this.goal = this.asked = null;
      if (this.state !== 'playing' && !this.holds) this.order('play');
    } else if (this.stage === 'opening') {
      if (this.goal === LIVE) this.goal = SAVED;
      this.stage = 'waiting';
      this.connect();
    }
  }

  // The film has another edition or protection than the page knew of. Its start is no place in it.
  follow(title) {
    const later = title.place_shift - this.title.place_shift;
    const move = (place) => (typeof place === 'number' ? Math.max(0, place + later) : place);
    const { stage, label } = this;
    this.hangUp();
    if (title.film !== this.title.film) return this.stop('Another film has this name now; choose yours from the list');
    Object.assign(this, { title, frame: move(this.frame), goal: move(this.goal), saved: move(this.saved) });
    this.pass = null;
    this.view.showTitle(title);
    if (stage === 'errand') {
      this.dropEdits('press Play first, since the film has changed');
      return this.rest(label);
    }
    // The old viewing cannot go on in it, so the new one is as old as the viewer's last picture.
    this.pressedAt = this.pressedAt ?? this.activeAt;
    this.stage = 'waiting';
    return this.connect();
  }

  interrupt() {
    this.isInterrupted = true;
    this.enter('open', 'No service');
  }

  takeEffect({ event, speed = 0, frame, automatic }) {
    if (this.box === 'pausing' && event !== 'paused') return;
    if (this.box !== 'pausing' && (!automatic || this.asked?.line === 'play')) this.asked = null;
    if (!this.asked) Object.assign(this, { goal: null, offset: 0 });
    Object.assign(this, { box: event === 'paused' ? 'paused' : 'moving', speed, isInterrupted: false });
    this.link.shows(-1);
    if (!automatic) this.view.dropFrames();
    const isUnseen = this.seen === null || Math.abs(frame - this.seen) > 1;
    if (event !== 'paused' || isUnseen) this.frame = frame;
    if (event === 'paused' && !this.asked) this.settle(frame, isUnseen);
    this.effect = this.holds ? 'paused' : event;
    const scan = `${speed > 0 ? 'Forward' : 'Rewind'} ${Math.abs(speed)}×`;
    this.enter('open', { playing: '', paused: 'Paused', scanning: scan }[this.effect]);
  }

  // A pause may overtake the first picture of a seek, which the box must then show.
  settle(frame, isUnseen) {
    if (isUnseen) {
      this.box = 'moving';
      this.order(`jump ${frame}`);
    } else {
      this.view.showBar(this.seen);
      this.heldLateFor = this.ageOf(this.pressedAt) > LATE_MS ? this.pressedAt : null;
      this.pressedAt = null;
    }
  }

  enter(stage, label) {
    Object.assign(this, { stage, label, shownAt: this.world.now() });
    if (stage !== 'open') this.speed = 0;
    this.view.showState(this.state, label);
  }

  tick() {
    const now = this.world.now();
    if (this.stage === 'waiting' && now >= this.retryAt) this.connect();
    if (!this.link || this.stage === 'stopped') return;
    const isOpen = this.stage === 'open';
    const moves = isOpen && this.state !== 'paused' && !this.isInterrupted;
    const waited = this.asked ? now - this.asked.at : 0;
    if (Math.min(now - this.link.heardAt, isOpen && !moves ? waited : Infinity) > DEAD_AFTER_MS) {
      this.lose();
    } else if (moves && now - this.gapAt < GAP_TOLD_MS) {
      this.view.showState(this.state, 'Part of the film is missing');
    } else if (waited > PATIENCE_MS) {
      this.view.showState(this.state, 'Waiting');
    } else {
      this.view.showState(this.state, moves && now - this.shownAt > PATIENCE_MS ? 'Buffering' : this.label);
    }
  }
}
