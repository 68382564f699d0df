// Decodes the gateway's frames and shows each at its time. The box at the gateway holds the lead
// and follows this clock, so the page only has to smooth out the jitter of its own connection.

import { Speaker } from './speaker.js';

const CUSHION_MS = 250;

export class Projector {
  constructor(canvas, frameMs, onShown, onError) {
    Object.assign(this, { canvas, frameMs, onShown });
    this.audioTrack = 0;
    this.waiting = [];
    this.decoding = [];
    this.nextDue = 0;
    this.speaker = new Speaker(onError);
    this.decoder = new VideoDecoder({ output: (picture) => this.paint(picture), error: onError });
    this.decoder.configure({ codec: 'avc1.640033', optimizeForLatency: true });
  }

  add(head, body) {
    const now = performance.now();
    if (this.nextDue < now) this.nextDue = now + CUSHION_MS;
    const due = head.role === 'hidden' ? now : this.nextDue;
    if (head.role !== 'hidden') this.nextDue += this.frameMs;

    this.waiting.push({ head, due, data: body.subarray(0, head.bytes) });
    let at = head.bytes;
    for (const sound of head.sounds) {
      const data = body.subarray(at, at += sound.bytes);
      if (sound.track === this.audioTrack) this.speaker.add(sound, data, due + 1000 * sound.offset_s);
    }
    this.decodeDue();
  }

  // Forgets all that has yet to be seen or heard. The picture on the screen stays.
  drop() {
    this.waiting = [];
    for (const head of this.decoding) head.role = 'hidden';
    this.nextDue = 0;
    this.speaker.drop();
  }

  decodeDue() {
    clearTimeout(this.timer);
    while (this.waiting.length && this.waiting[0].due <= performance.now()) {
      const { head, due, data } = this.waiting.shift();
      this.decoding.push(head);
      this.decoder.decode(new EncodedVideoChunk({
        type: head.key ? 'key' : 'delta', timestamp: due * 1000, data,
      }));
    }
    if (this.waiting.length) {
      this.timer = setTimeout(() => this.decodeDue(), this.waiting[0].due - performance.now());
    }
  }

  paint(picture) {
    const head = this.decoding.shift();
    if (head.role !== 'hidden') {
      const { displayWidth: width, displayHeight: height } = picture;
      if (this.canvas.width !== width || this.canvas.height !== height) {
        Object.assign(this.canvas, { width, height });
      }
      this.canvas.getContext('2d').drawImage(picture, 0, 0, width, height);
      this.onShown(head.frame);
    }
    picture.close();
  }

  close() {
    clearTimeout(this.timer);
    if (this.decoder.state !== 'closed') this.decoder.close();
    this.speaker.close();
    this.canvas.getContext('2d').reset();
  }
}
