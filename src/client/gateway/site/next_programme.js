// The button that offers a channel's next programme, once this one is over.

const ASK_EVERY_MS = 3000;

export class NextProgramme {
  // `list` asks the gateway, and `watch` opens a title.
  constructor(button, list, watch) {
    Object.assign(this, { button, list, watch, next: null, askAt: 0, isClosed: false });
    button.hidden = true;
  }

  // The next may have yet to begin, so it is asked for until it has.
  async follow(title, isOver) {
    this.button.hidden = !isOver || !this.next;
    if (!title.channel || !isOver || this.next || performance.now() < this.askAt) return;
    this.askAt = performance.now() + ASK_EVERY_MS;
    const { titles: [next] } = await this.list('api/guide', { after: title.film }).catch(() => ({ titles: [] }));
    if (!next || this.isClosed) return;
    this.next = next;
    this.button.textContent = `Next: ${next.name}`;
    this.button.onclick = () => this.watch(next);
  }

  close() {
    this.isClosed = true;
  }
}
