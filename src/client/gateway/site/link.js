// A viewing's link to its box at the gateway, by WebSocket. It keeps the box told of the frame on the screen.

import { parseJson } from './page.js';

const REPORT_EVERY_MS = 200;

export class Link {
  constructor(token, viewing, { onFrame, onSubtitles }) {
    this.frame = this.reported = -1;
    this.madeAt = this.heardAt = performance.now();
    this.socket = new WebSocket(new URL('api/play', location.href).href.replace('http', 'ws'));
    this.socket.binaryType = 'arraybuffer';
    this.socket.onopen = () => {
      const opening = viewing.opening();
      if (!opening) return;
      this.socket.send(JSON.stringify({ token, ...opening }));
      this.hasAsked = true;
    };
    this.socket.onclose = () => viewing.lose();
    this.socket.onmessage = ({ data }) => {
      this.heardAt = performance.now();
      const message = new Uint8Array(data);
      const split = message.indexOf('\n'.charCodeAt(0));
      const head = parseJson(new TextDecoder().decode(message.subarray(0, split)));
      if (head.event === 'subtitles') onSubtitles(head.track, message.subarray(split + 1));
      else if (head.event !== 'frame') viewing.notice(head);
      else if (viewing.takesFrames) onFrame(head, message.subarray(split + 1));
    };
    this.reporter = setInterval(() => {
      if (this.frame !== this.reported) this.send('');
    }, REPORT_EVERY_MS);
  }

  // -1 is none since the last effect.
  shows(frame) {
    this.frame = frame;
  }

  // `ageMs` is that of the key that led to the line.
  send(line, ageMs = 0) {
    if (!this.hasAsked || this.socket.readyState !== WebSocket.OPEN) return;
    this.reported = this.frame;
    const stamp = Math.round(performance.now() - this.madeAt) % 2 ** 32;
    this.socket.send(`${this.frame}@${stamp}+${Math.min(Math.round(ageMs), 2 ** 31)} ${line}`);
  }

  // Settles once the gateway has heard of it, or the connection has failed.
  close(lastLine) {
    this.send(lastLine);
    clearInterval(this.reporter);
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = null;
    if (this.socket.readyState === WebSocket.CLOSED) return Promise.resolve();
    this.socket.close();
    return new Promise((resolve) => { this.socket.onclose = resolve; });
  }
}
