// The connection to this page's box at the gateway. It keeps the box told of the frame on the screen.

const REPORT_EVERY_MS = 200;

export class Link {
  constructor(opening, { onFrame, onSubtitles, onNotice, onLost }) {
    this.frame = this.reported = -1;
    this.madeAt = this.heardAt = performance.now();
    this.socket = new WebSocket(`${location.origin.replace('http', 'ws')}/api/play`);
    this.socket.binaryType = 'arraybuffer';
    this.socket.onopen = () => this.socket.send(JSON.stringify(opening));
    this.socket.onclose = onLost;
    this.socket.onmessage = ({ data }) => {
      this.heardAt = performance.now();
      const message = new Uint8Array(data);
      const split = message.indexOf('\n'.charCodeAt(0));
      const head = JSON.parse(new TextDecoder().decode(message.subarray(0, split)));
      if (head.event === 'frame') onFrame(head, message.subarray(split + 1));
      else if (head.event === 'subtitles') onSubtitles(head.track, message.subarray(split + 1));
      else onNotice(head);
    };
    this.reporter = setInterval(() => {
      if (this.frame !== this.reported) this.press('');
    }, REPORT_EVERY_MS);
  }

  press(line) {
    if (this.socket.readyState !== WebSocket.OPEN) return;
    this.reported = this.frame;
    this.socket.send(`${this.frame}@${Math.round(performance.now() - this.madeAt) % 2 ** 32} ${line}`);
  }

  // Settles once the gateway has heard of it, or the connection has failed.
  close(lastLine) {
    this.press(lastLine);
    clearInterval(this.reporter);
    this.socket.onmessage = this.socket.onclose = null;
    if (this.socket.readyState === WebSocket.CLOSED) return Promise.resolve();
    this.socket.close();
    return new Promise((resolve) => { this.socket.onclose = resolve; });
  }
}
