// The two ways in which a film reaches the screen. Each makes a viewing's links, and has its sound.

import { Link } from './link.js';
import { byId, showProblem } from './page.js';
import { Projector } from './projector.js';
import { ProtectedLink } from './protected_link.js';
import { VideoLink } from './video_link.js';

const HAS_DECODERS = 'VideoDecoder' in window && 'AudioDecoder' in window;

// The page's own decoders, on a canvas.
class CanvasOutput {
  constructor(title, { onShown, onSubtitles, onSound }) {
    Object.assign(this, { onSubtitles, isVideo: false, hasAudioChoice: true });
    this.projector = new Projector(byId('picture'), 1000 * title.length_s / title.frames, onShown,
      (error) => showProblem(`This browser cannot decode the film: ${error.message}`));
    this.speaker = this.projector.speaker;
    this.speaker.context.onstatechange = onSound;
  }

  connect(token, viewing) {
    const onFrame = (head, body) => this.projector.add(head, body);
    return new Link(token, viewing, { onFrame, onSubtitles: this.onSubtitles });
  }

  get isSilenced() {
    return this.speaker.blocked;
  }

  unsilence() {
    this.speaker.unblock();
  }

  setVolume(level) {
    this.speaker.volume.gain.value = level;
  }

  chooseAudio(track) {
    this.projector.audioTrack = track;
  }

  dropFrames() {
    this.projector.drop();
  }

  close() {
    this.speaker.context.onstatechange = null;
    this.projector.close();
  }
}

// A video element, which is muted only while the browser withholds sound.
class VideoOutput {
  constructor(title, listeners) {
    Object.assign(this, { listeners, isVideo: true, hasAudioChoice: title.protected, video: byId('plain') });
    this.ItsLink = title.protected ? ProtectedLink : VideoLink;
    this.video.muted = false;
  }

  connect(token, viewing) {
    const { video, audioTrack } = this;
    const onSilenced = () => {
      video.muted = true;
      this.listeners.onSound();
    };
    this.link = new this.ItsLink(token, viewing, { ...this.listeners, video, audioTrack, onSilenced });
    return this.link;
  }

  get isSilenced() {
    return this.video.muted;
  }

  unsilence() {
    this.video.muted = false;
    this.listeners.onSound();
  }

  setVolume(level) {
    this.video.volume = level;
  }

  chooseAudio(track) {
    if (track !== this.audioTrack) this.link?.chooseAudio(track);
    this.audioTrack = track;
  }

  dropFrames() {} // the element holds the picture that it was stopped at

  close() {
    this.video.removeAttribute('src');
    this.video.load();
  }
}

export function outputFor(title, listeners) {
  return new (HAS_DECODERS && !title.protected ? CanvasOutput : VideoOutput)(title, listeners);
}
