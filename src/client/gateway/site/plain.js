// The browser's own HLS player, for where the page has no decoders: browsers offer them only over
// HTTPS. It has no bookmarks or scans.

import { byId, html, remember, showProblem } from './page.js';
import './report.js';
import { subtitleNames } from './track_names.js';

const RETRY_MS = 2000;

export class PlainPlayer {
  get entrance() {
    return 'index.m3u8';
  }

  constructor(token, { title, frame, rest }) {
    this.title = title;
    this.stoppedAt = 0;
    this.video = byId('plain');
    this.url = `/hls/${encodeURIComponent(title.name)}/${this.entrance}?token=${encodeURIComponent(token)}`;
    this.url += `&film=${title.film}`; // the name may have changed since this tab was told it
    if (!this.canPlay()) {
      showProblem('This browser can play films only from an https:// address.');
      return;
    }
    this.video.onplaying = () => showProblem('');
    this.video.onerror = () => this.explain();
    this.video.autoplay = true;
    this.video.onplay = this.video.onpause = () => remember({ rest: this.video.paused });
    this.video.onloadedmetadata = () => this.offerSubtitles(title);
    const query = frame === null ? '' : `&start=${frame > 0 ? 'live' : 0}`;
    if (rest) this.awaitViewer(query);
    else this.open(query);
  }

  // A new viewing could displace another screen, so a paused film asks for none.
  awaitViewer(query) {
    this.button = html('button', { id: 'go-on', class: 'primary' }, 'Play');
    this.button.onclick = () => {
      this.button.remove();
      this.open(query);
    };
    this.video.after(this.button);
  }

  // A video element does not say why it was refused, nor always heed where a playlist starts.
  async open(query) {
    const answer = await fetch(this.url + query)
      .catch(() => new Response('The gateway does not answer.', { status: 503 }));
    const text = await answer.text();
    if (this.closed) return;
    if (answer.ok) {
      this.begin(text, answer.url, query);
      this.reporter = window.reportToKvod(this.video, null, this.folder);
    } else {
      showProblem(text);
      if (answer.status === 503) this.retry = setTimeout(() => this.open(query), RETRY_MS);
    }
  }

  canPlay() {
    return this.video.canPlayType('application/vnd.apple.mpegurl');
  }

  begin(text, url, query) {
    const [, start] = text.match(/TIME-OFFSET=([\d.]+)/) || [null, 0];
    this.folder = new URL(text.match(/^(\S+\/)0\.m3u8/m)[1], url);
    this.video.src = `${this.folder}index.m3u8?again=1${query}#t=${start}`;
  }

  // Chromium's player ignores those in the playlist.
  offerSubtitles({ subtitles, audio_tracks: [spoken] }) {
    if (this.video.textTracks.length) return;
    const names = subtitleNames({ subtitles });
    this.video.replaceChildren(...subtitles.map(({ language, forced, hearing_impaired: sounds }, track) =>
      html('track', {
        src: `${this.folder}text${track}.vtt`,
        srclang: language,
        kind: sounds ? 'captions' : 'subtitles',
        label: names[track],
        ...forced && [spoken, 'und'].includes(language) && { default: '' },
      })));
  }

  // After an outage the same viewing goes on. Any other error would only come again.
  async explain(wasCutOff = false) {
    const answer = await fetch(`${this.folder}0.m3u8`).catch(() => null);
    const cause = answer && !answer.ok ? await answer.text() : 'The film has stopped: the connection was lost';
    if (this.closed) return;
    const { currentTime: time } = this.video;
    if (!answer || answer.status === 503) {
      showProblem(`${cause}. Reconnecting.`);
      this.retry = setTimeout(() => this.explain(true), RETRY_MS);
    } else if (answer.ok && (wasCutOff || time > this.stoppedAt)) {
      this.stoppedAt = time;
      this.video.autoplay = !history.state?.rest;
      this.video.src = `${this.folder}index.m3u8?again=1&start=${time.toFixed(3)}#t=${time}`;
    } else {
      showProblem(answer.ok ? `${cause}. Reload to go on.` : cause);
    }
  }

  close() {
    this.closed = true;
    this.video.onerror = this.video.onplay = this.video.onpause = null;
    clearTimeout(this.retry);
    this.button?.remove();
    this.reporter?.leave();
    this.video.replaceChildren();
    this.video.removeAttribute('src');
    this.video.load();
  }
}
