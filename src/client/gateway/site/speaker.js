// Decodes sound and plays each piece at its time.

const SOUND_DRIFT_S = 0.05;

export class Speaker {
  constructor(onError) {
    this.context = new AudioContext();
    this.volume = new GainNode(this.context);
    this.volume.connect(this.context.destination);
    this.scheduled = new Set();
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
    const dueMs = this.dueTimes.shift();
    if (dueMs === null || this.context.state !== 'running') return;
    const wait = (dueMs - performance.now()) / 1000;

    // Pieces are laid end to end, which avoids clicks, until they have drifted from the picture.
    const due = this.context.currentTime + Math.max(0, wait - (this.context.outputLatency || 0));
    if (Math.abs(due - this.nextStart) > SOUND_DRIFT_S) this.nextStart = due;
    const source = new AudioBufferSourceNode(this.context, { buffer });
    source.connect(this.volume);
    this.scheduled.add(source);
    source.onended = () => this.scheduled.delete(source);
    source.start(this.nextStart);
    this.nextStart += buffer.duration;
  }

  drop() {
    this.dueTimes.fill(null);
    for (const source of this.scheduled) source.stop();
    this.scheduled.clear();
  }

  // Browsers keep a page silent until its viewer has touched it.
  get blocked() {
    return this.context.state === 'suspended';
  }

  unblock() {
    if (this.blocked) this.context.resume().catch(() => {}); // the film may be closed first
  }

  close() {
    if (this.decoder.state !== 'closed') this.decoder.close();
    this.context.close();
  }
}
