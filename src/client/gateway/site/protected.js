// Plays a protected film in the video element, by Encrypted Media Extensions and ClearKey.

import { Feeder, fetchBytes, typeOf } from './feeder.js';
import { html, showProblem } from './page.js';
import { PlainPlayer } from './plain.js';
import { audioNames } from './track_names.js';

const REREAD_MS = 1000;

export class ProtectedPlayer extends PlainPlayer {
  get entrance() {
    return 'manifest.mpd';
  }

  canPlay() {
    return 'MediaSource' in window && 'requestMediaKeySystemAccess' in navigator;
  }

  begin(text, url) {
    const { manifest, ...film } = window.readKvodManifest(text, url);
    this.film = { ...film, url };
    this.location = film.url;
    this.folder = new URL('.', film.url);
    this.stopping = new AbortController();
    this.play(manifest).catch((error) => this.fail(error));
  }

  fail(error) {
    if (this.stopping.signal.aborted) return;
    this.stopping.abort();
    showProblem(error.refused ? error.message : `${error.message}. Reload to go on.`);
  }

  explain() {
    this.fail(new Error('This browser cannot decode the film'));
  }

  async play(manifest) {
    const { signal } = this.stopping;
    // Each audio track has one stream of AAC, which every browser decodes.
    const sounds = [...manifest.querySelectorAll('[contentType=audio]:has([codecs^=mp4a])')];
    // A film in HEVC may have renditions in H.264.
    const pictures = [...manifest.querySelectorAll('[contentType=video]')];
    const playable = pictures.find((track) => MediaSource.isTypeSupported(typeOf(track)));
    const tracks = [playable ?? pictures[0], ...sounds.slice(0, 1)];
    await this.useClearKey(manifest, tracks, signal);
    const source = new MediaSource();
    this.video.src = URL.createObjectURL(source);
    this.video.currentTime = this.film.start;
    await new Promise((resolve) => { source.onsourceopen = resolve; });
    URL.revokeObjectURL(this.video.src);
    await this.feed(source, tracks, sounds, signal);
  }

  async feed(source, tracks, sounds, signal) {
    source.duration = this.film.length;
    const feeders = tracks.map((track) => new Feeder(this.video, source, track, this.film));
    this.video.addEventListener('seeking', () => feeders.forEach((feeder) => feeder.restart()), { signal });
    if (sounds.length > 1) this.offerSounds((track) => feeders[1].restart(sounds[track]));
    const followEnd = () => {
      if (source.readyState !== 'open' || feeders.some(({ buffer }) => buffer.updating)) return;
      if (this.film.length > source.duration) source.duration = this.film.length;
      if (!this.film.grows && feeders.every(({ hasAll }) => hasAll)) source.endOfStream();
    };
    await Promise.all([this.followGrowth(signal), ...feeders.map((feeder) => feeder.run(signal, followEnd))]);
  }

  async followGrowth(signal) {
    while (this.film.grows) {
      await new Promise((resolve) => { setTimeout(resolve, REREAD_MS); });
      const text = new TextDecoder().decode(await fetchBytes(this.location, { signal }));
      const { length, grows } = window.readKvodManifest(text, this.location);
      Object.assign(this.film, { length, grows });
    }
  }

  async useClearKey(manifest, tracks, signal) {
    const system = manifest.querySelector('ContentProtection:has(Laurl):has(pssh)');
    if (!system) throw new Error("This film plays only in your provider's own apps");
    const [picture, ...sound] = tracks.map((track) => ({ contentType: typeOf(track) }));
    const access = await navigator.requestMediaKeySystemAccess('org.w3.clearkey',
      [{ initDataTypes: ['cenc'], videoCapabilities: [picture], audioCapabilities: sound }]);
    const keys = await access.createMediaKeys();
    const session = keys.createSession();
    const asked = new Promise((resolve) => { session.onmessage = resolve; });
    const header = Uint8Array.from(atob(system.querySelector('pssh').textContent), (letter) => letter.charCodeAt(0));
    await session.generateRequest('cenc', header);
    const { pathname, search } = new URL(system.querySelector('Laurl').textContent);
    await session.update(await fetchBytes(pathname + search, { method: 'POST', body: (await asked).message, signal }));
    signal.throwIfAborted();
    await this.video.setMediaKeys(keys);
  }

  offerSounds(choose) {
    const options = audioNames(this.title).map((name) => html('option', {}, name));
    this.menu = html('select', { 'aria-label': 'Audio track' }, ...options);
    this.menu.onchange = () => choose(this.menu.selectedIndex);
    this.video.after(this.menu);
  }

  close() {
    this.stopping?.abort();
    this.menu?.remove();
    super.close();
  }
}
