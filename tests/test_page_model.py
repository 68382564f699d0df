"""The web page's controller in virtual time: see page/model.js."""

import json
import subprocess

import pytest

from harness import ROOT

PLACE_MOVED = "a place was moved with no key"
SCREEN_STOPPED = "a screen was stopped with no key"

# What is broken on purpose: a text of viewing.js, its replacement, and what must then be found.
BREAKAGES = {
    "a line is dated when it is sent": (
        "return Math.max(0, this.world.date() - (date ?? this.activeAt));", "return 0;",
        {PLACE_MOVED, SCREEN_STOPPED}),
    "a still is a key": (
        "this.order(`jump ${frame}`);", "this.press(); this.order(`jump ${frame}`);",
        {PLACE_MOVED}),
    "a bookmark at rest reopens the film": (
        "this.dial('errand', this.label);", "this.press(), this.connect();",
        {PLACE_MOVED, SCREEN_STOPPED}),
    "a bookmark dates a late pause anew": ("this.heldLateFor ?? at", "at", {PLACE_MOVED}),
    "a reconnection is a new viewing": (
        "frame, reconnect, errand", "frame, errand", {PLACE_MOVED, SCREEN_STOPPED}),
    "the household is never asked": (
        "return isOld && ", "return false && ", {PLACE_MOVED, SCREEN_STOPPED}),
    "a key that waited for its link is fresh": (
        "if (!errand && this.mustAsk)", "if (false)", {PLACE_MOVED, SCREEN_STOPPED}),
    "a reload is a key": (
        "if (this.pass) this.returnedAt = this.world.date();", "if (this.pass) this.press();",
        {PLACE_MOVED, SCREEN_STOPPED}),
    "a reload forgets a pause": (
        "stage: this.holds ? 'resting' : 'waiting'", "stage: 'waiting'",
        {PLACE_MOVED, SCREEN_STOPPED}),
    "live is a frame": (
        "this.aimAt(goal);", "this.aimAt(goal === LIVE ? this.title.frames - 1 : goal);",
        {"the page went to a frame that nobody asked for"}),
    "a pause is not sent": (
        "this.link.send('pause', this.ageOf(this.pressedAt));", "",
        {"a seek was not obeyed", "a pause was not saved", PLACE_MOVED}),
}


def run_model(seeds, *breakage):
    command = ["node", ROOT / "tests" / "page" / "model.js", "0", str(seeds), *breakage]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def test_no_place_moves_and_no_screen_stops_but_by_a_viewers_act():
    result = run_model(1000)
    assert result["broken"] is None, result
    assert set(result["happened"]) == {
        "a key stopped the television", "a key took the place back", "the page gave way"}


@pytest.mark.parametrize("name", BREAKAGES)
def test_the_model_finds_a_rule_that_is_broken(name):
    text, replacement, expected = BREAKAGES[name]
    result = run_model(1000, text, replacement)
    print(result)
    assert result["broken"] in expected
