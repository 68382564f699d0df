// A programme that is still being recorded: how far behind it the viewer is, and the way back.

import { clock } from './page.js';

const AT_THE_EDGE_S = 2; // a start, and the page's own cushion

export class LiveButton {
  constructor(button, frameSeconds, jump) {
    Object.assign(this, { button, frameSeconds, frame: 0, told: null });
    button.hidden = true;
    button.onclick = () => button.hidden || jump(this.told.frames - 1);
  }

  // From a notice of the box's. The edge moves on at normal speed from then.
  follow({ live_edge: edge, frames }) {
    this.told = { edge, frames, at: performance.now() };
    if (!this.timer) this.timer = setInterval(() => this.showAt(this.frame), 500);
  }

  showAt(frame) {
    this.frame = frame;
    if (!this.told) return;
    const edge = this.told.edge + (performance.now() - this.told.at) / 1000 / this.frameSeconds;
    const behind = (edge - frame) * this.frameSeconds;
    const label = behind < AT_THE_EDGE_S ? 'Live' : `Live: ${clock(behind)} behind`;
    this.button.hidden = edge >= this.told.frames;
    this.button.disabled = behind < AT_THE_EDGE_S;
    if (this.button.textContent !== label) this.button.textContent = label;
  }

  close() {
    clearInterval(this.timer);
  }
}
