// Plays a protected film in the video element, by DASH, Encrypted Media Extensions and ClearKey.

import { Feeder, typeOf } from './feeder.js';
import { sleep } from './page.js';
import { VideoLink } from './video_link.js';

const REREAD_MS = 1000;
const RETRY_MS = 1000;

const final = (text) => Object.assign(new Error(text), { final: true });

export class ProtectedLink extends VideoLink {
  static whyUnfit() {
    return 'MediaSource' in window && 'requestMediaKeySystemAccess' in navigator ? null
      : 'This browser can play films only from an https:// address.';
  }

  get entrance() {
    return 'manifest.mpd';
  }

  async read(text, url) {
    const film = window.readKvodManifest(text, url);
    return { ...film, folder: new URL('.', film.url).href };
  }

  // Waits out a gateway's restart, which the film in hand may hide.
  async persist(attempt, signal) {
    for (; ; await sleep(RETRY_MS)) {
      signal.throwIfAborted();
      try {
        return await attempt();
      } catch (error) {
        if (error.final) throw error;
      }
    }
  }

  async load() {
    const { manifest } = this.film;
    // Each audio track has one stream of AAC, which every browser decodes.
    this.sounds = [...manifest.querySelectorAll('[contentType=audio]:has([codecs^=mp4a])')];
    // A film in HEVC may have renditions in H.264.
    const pictures = [...manifest.querySelectorAll('[contentType=video]')];
    const playable = pictures.find((track) => MediaSource.isTypeSupported(typeOf(track)));
    const tracks = [playable ?? pictures[0], this.sounds[this.audioTrack] ?? this.sounds[0]].filter(Boolean);
    const keys = await this.getKeys(manifest, tracks);
    this.signal.throwIfAborted();
    // An element gives up an earlier link's keys only while it has no film.
    this.video.removeAttribute('src');
    this.video.load();
    await this.video.setMediaKeys(keys);
    this.signal.throwIfAborted();
    const source = new MediaSource();
    this.video.src = URL.createObjectURL(source);
    this.video.currentTime = this.film.start;
    await new Promise((resolve) => { source.onsourceopen = resolve; });
    URL.revokeObjectURL(this.video.src);
    this.run(this.feed(source, tracks));
  }

  async feed(source, tracks) {
    const { signal, film } = this;
    const fetchBytes = (name, its) => this.persist(
      async () => (await this.fetch(film.folder + name, { signal: its })).arrayBuffer(), its);
    source.duration = film.length;
    const feeders = this.feeders = tracks.map((track) => new Feeder(this.video, source, track, film, fetchBytes));
    this.video.addEventListener('seeking', () => feeders.forEach((feeder) => feeder.restart()), { signal });
    const followEnd = () => {
      if (source.readyState !== 'open' || feeders.some(({ buffer }) => buffer.updating)) return;
      if (film.length > source.duration) source.duration = film.length;
      if (!film.grows && feeders.every(({ hasAll }) => hasAll)) source.endOfStream();
    };
    await Promise.all([this.followGrowth(), ...feeders.map((feeder) => feeder.run(signal, followEnd))]);
  }

  async followGrowth() {
    while (this.film.grows) {
      await sleep(REREAD_MS);
      await this.persist(() => this.reread(), this.signal);
    }
  }

  async getKeys(manifest, tracks) {
    const system = manifest.querySelector('ContentProtection:has(Laurl):has(pssh)');
    if (!system) throw final("This film plays only in your provider's own apps");
    const [picture, ...sound] = tracks.map((track) => ({ contentType: typeOf(track) }));
    const access = await navigator.requestMediaKeySystemAccess('org.w3.clearkey',
      [{ initDataTypes: ['cenc'], videoCapabilities: [picture], audioCapabilities: sound }]).catch(() => {
      throw final('This browser cannot decode the film');
    });
    const keys = await access.createMediaKeys();
    const session = keys.createSession();
    const asked = new Promise((resolve) => { session.onmessage = resolve; });
    const header = Uint8Array.from(atob(system.querySelector('pssh').textContent), (letter) => letter.charCodeAt(0));
    await session.generateRequest('cenc', header);
    // The page knows its own way to the gateway better than the manifest does.
    const { search } = new URL(system.querySelector('Laurl').textContent);
    const licence = await this.fetch(`licence/clearkey${search}`, { method: 'POST', body: (await asked).message });
    await session.update(await licence.arrayBuffer());
    return keys;
  }

  chooseAudio(track) {
    this.audioTrack = track;
    if (this.sounds?.[track]) this.feeders?.[1].restart(this.sounds[track]);
  }
}
