// Decodes the gateway's frames and shows each at its time. The box at the gateway keeps the pace
// and holds the lead, so the page only has to smooth out the jitter of its own connection.

const CUSHION_MS = 150;
const SOUND_DRIFT_S = 0.05;

class Speaker {
  constructor(onError) {
    this.context = new AudioContext();
    this.dueTimes = [];
    this.format = '';
    this.nextStart = 0;
    this.decoder = new AudioDecoder({ output: (data) => this.schedule(data), error: onError });
  }

  add(sound, data, dueMs) {
    const format = `${sound.sample_rate}/${sound.channels}`;
    if (format !== this.format) {
      this.decoder.configure({
        codec: 'mp4a.40.2', sampleRate: sound.sample_rate, numberOfChannels: sound.channels,
      });
    }
    this.format = format;
    this.dueTimes.push(dueMs);
    this.decoder.decode(new EncodedAudioChunk({ type: 'key', timestamp: dueMs * 1000, data }));
  }

  schedule(data) {
    const buffer = this.context.createBuffer(data.numberOfChannels, data.numberOfFrames, data.sampleRate);
    for (let channel = 0; channel < data.numberOfChannels; channel++) {
      data.copyTo(buffer.getChannelData(channel), { planeIndex: channel, format: 'f32-planar' });
    }
    data.close();
    const wait = (this.dueTimes.shift() - performance.now()) / 1000;
    if (this.context.state !== 'running') return;

    // Pieces are laid end to end, which avoids clicks, until they have drifted from the picture.
    const due = this.context.currentTime + Math.max(0, wait - this.context.outputLatency);
    if (Math.abs(due - this.nextStart) > SOUND_DRIFT_S) this.nextStart = due;
    const source = new AudioBufferSourceNode(this.context, { buffer });
    source.connect(this.context.destination);
    source.start(this.nextStart);
    this.nextStart += buffer.duration;
  }

  close() {
    if (this.decoder.state !== 'closed') this.decoder.close();
    this.context.close();
  }
}

export class Projector {
  constructor(canvas, frameMs, onShown, onError) {
    Object.assign(this, { canvas, frameMs, onShown });
    this.audioTrack = 0;
    this.waiting = [];
    this.decoding = [];
    this.follows = null;
    this.nextDue = 0;
    this.speaker = new Speaker(onError);
    this.decoder = new VideoDecoder({ output: (picture) => this.paint(picture), error: onError });
    this.decoder.configure({ codec: 'avc1.640033', optimizeForLatency: true });
  }

  add(head, body) {
    const now = performance.now();
    const leaps = head.key && head.frame !== this.follows;
    if (leaps && head.role !== 'scan') this.waiting = [];
    if (leaps || this.nextDue < now) this.nextDue = now + CUSHION_MS;
    this.follows = head.frame + 1;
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
