// One film on the screen: the remote control, and what the box at the gateway reports.

import { byId, clock, html, showProblem } from './page.js';
import { Projector } from './projector.js';

const MAX_NOTICES = 100;
const KEYS = {
  ' ': 'toggle', ArrowLeft: 'earlier', ArrowRight: 'later', r: 'rewind', f: 'forward', b: 'bookmark',
};

export class Player {
  constructor(token, title, frame) {
    Object.assign(this, { token, title, speed: 0, dragging: false });
    this.frameSeconds = title.length_s / title.frames;
    this.bookmarks = new Set();
    this.gaps = [];
    this.projector = new Projector(byId('picture'), 1000 * this.frameSeconds,
      (shown) => this.showPosition(shown),
      (error) => showProblem(`This browser cannot decode the film: ${error.message}`));

    byId('name').textContent = title.name;
    byId('notices').replaceChildren();
    byId('seek').max = title.frames - 1;
    byId('audio').hidden = title.audio_tracks.length < 2;
    byId('audio').replaceChildren(...title.audio_tracks.map((language, track) =>
      html('option', {}, language === 'und' ? `Audio ${track + 1}` : language)));
    this.showPosition(0);
    this.showMarks();
    this.wireRemote();
    this.open(frame);
  }

  open(frame) {
    this.hangUp();
    this.showState('opening', 'Starting');
    this.socket = new WebSocket(`${location.origin.replace('http', 'ws')}/api/play`);
    this.socket.binaryType = 'arraybuffer';
    this.socket.onopen = () =>
      this.socket.send(JSON.stringify({ token: this.token, title: this.title.name, frame }));
    this.socket.onmessage = (message) => this.receive(new Uint8Array(message.data));
    this.socket.onclose = () => {
      if (this.state !== 'closed') this.notice({ event: 'refused', text: 'Lost the gateway' });
    };
  }

  hangUp() {
    if (!this.socket) return;
    this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
  }

  close() {
    this.hangUp();
    this.projector.close();
    document.onkeydown = null;
  }

  press(line) {
    if (this.socket.readyState === WebSocket.OPEN) this.socket.send(line);
  }

  jump(frame) {
    if (this.state === 'closed') this.open(frame);
    else this.press(`jump ${frame}`);
  }

  scan(direction) {
    this.press(`scan ${direction * Math.min(32, Math.max(4, 2 * this.speed * direction))}`);
  }

  toggle() {
    if (this.state === 'closed') this.open(null);
    else this.press(this.state === 'playing' ? 'pause' : 'play');
  }

  wireRemote() {
    byId('toggle').onclick = byId('picture').onclick = () => this.toggle();
    byId('rewind').onclick = () => this.scan(-1);
    byId('forward').onclick = () => this.scan(1);
    byId('earlier').onclick = () => this.press('skip -10');
    byId('later').onclick = () => this.press('skip 10');
    byId('bookmark').onclick = () => this.press('bookmark');
    byId('full').onclick = () => byId('screen').requestFullscreen();
    byId('audio').onchange = () => { this.projector.audioTrack = byId('audio').selectedIndex; };
    byId('seek').oninput = () => { this.dragging = true; };
    byId('seek').onchange = () => {
      this.dragging = false;
      this.jump(Number(byId('seek').value));
    };
    document.onkeydown = (event) => {
      if (!KEYS[event.key] || event.ctrlKey || event.metaKey || event.altKey) return;
      event.preventDefault();
      byId(KEYS[event.key]).click();
    };
  }

  receive(message) {
    const split = message.indexOf('\n'.charCodeAt(0));
    const head = JSON.parse(new TextDecoder().decode(message.subarray(0, split)));
    if (head.event === 'frame') this.projector.add(head, message.subarray(split + 1));
    else this.notice(head);
  }

  notice({ event, text, frame, speed, bookmarks }) {
    const notices = byId('notices');
    notices.prepend(html('li', { class: event }, text));
    if (notices.children.length > MAX_NOTICES) notices.lastChild.remove();

    if (event === 'admitted') this.bookmarks = new Set(bookmarks);
    if (event === 'bookmarked') this.bookmarks.add(frame);
    if (event === 'gap') this.gaps = [...this.gaps.slice(-MAX_NOTICES), frame];
    if (['admitted', 'bookmarked', 'gap'].includes(event)) this.showMarks();

    if (event === 'admitted' || event === 'playing') this.showState('playing', '');
    if (event === 'paused') this.showState('paused', 'Paused');
    if (event === 'interrupted') this.showState('paused', 'No service');
    if (event === 'closed' || event === 'refused') this.showState('closed', text);
    if (event === 'scanning') {
      this.showState('scanning', `${speed > 0 ? 'Forward' : 'Rewind'} ${Math.abs(speed)}×`, speed);
    }
  }

  showState(state, label, speed = 0) {
    Object.assign(this, { state, speed });
    byId('player').dataset.state = state;
    byId('state').textContent = label;
    byId('toggle').textContent = state === 'playing' ? 'Pause' : 'Play';
  }

  showPosition(frame) {
    byId('picture').dataset.frame = frame;
    byId('clock').textContent = `${clock(frame * this.frameSeconds)} / ${clock(this.title.length_s)}`;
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
      const button = html('button', {}, clock(frame * this.frameSeconds));
      button.onclick = () => this.jump(frame);
      return button;
    }));
  }
}
