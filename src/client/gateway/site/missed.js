// Play goes on after a gap, not from the frozen picture. This offers the way back.

import { clock } from './page.js';

const OFFERED_FOR_S = 120; // of film, after the last gap

export class MissedFilm {
  constructor(button, frameSeconds, jump) {
    Object.assign(this, { button, frameSeconds, gap: Infinity, seen: null, missed: null });
    button.hidden = true;
    button.onclick = () => jump(this.missed.from);
  }

  // The notice of a gap may overtake the last pictures before the gap.
  noteGap(frame) {
    this.gap = Math.min(this.gap, frame);
  }

  shown(frame) {
    if (frame >= this.gap) {
      const from = Math.min(this.missed?.from ?? Infinity, Math.max(0, this.gap - 1));
      if (frame !== this.seen + 1) this.missed = { from, until: frame };
      this.button.textContent = `Back to ${clock(from * this.frameSeconds)}, before the gap`;
      this.gap = Infinity;
    }
    this.seen = frame;
    const since = (frame - this.missed?.until) * this.frameSeconds;
    if (since < 0 || since > OFFERED_FOR_S) this.missed = null;
    this.button.hidden = !this.missed;
  }
}
