"""The ledger of every protobuf field and frozen constant, which later releases are held to.

    python3 tests/formats.py    # adds what is new to tests/samples/formats.json

A field or enum value of a later level says so in a comment on its line: `// since level 2`.
"""

import json
import re
import subprocess
import tempfile
from pathlib import Path

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.descriptor import FieldDescriptor

from harness import ROOT

SOURCE = ROOT / "src"
LEDGER = ROOT / "tests" / "samples" / "formats.json"
BOXES = "kvod.wire."  # whose messages grow by fields that older boxes pass over, at no level
LINKS = "kvod.wire.link."

# Each is one group of a pattern, in one file.
FROZEN = {
    "the certificates' label": ("base/tls/credentials.cpp", r'kPurpose = (".*");'),
    "the boxes' version": ("protocol/wire/packet.h", r"\bkVersion = (\d+);"),
    "the links' version": ("protocol/wire/packet.h", r"kLinkVersion = (\d+);"),
    "the media's version": ("protocol/wire/packet.h", r"kMediaVersion = (\d+);"),
    "the kinds of datagram": ("protocol/wire/packet.h", r"enum class Kind .*{ (.*) };"),
    "the values' version": ("service/store/format/values.h", r"kFormatVersion = (\d+);"),
    "the backups' version": ("service/store/backup/archive.cpp", r"kVersion = (\d+);"),
    "the number of slices": ("service/store/slice.h", r"kSlices = (\d+);"),
    "a subscriber's slice": ("service/store/slice.h", r"return (.*kSlices.*);"),
    "the levels' folder": ("service/store/etcd/level_keys.h", r'kLevelKeys = (".*");'),
    "a level's key": ("service/store/etcd/level_keys.cpp", r'format\((".*"), kLevelKeys'),
    "a member's level": ("service/store/member/member_folder.cpp", r'kBeforeLevel = (".*");'),
    "a member's release": ("service/store/member/member_folder.cpp", r'kBeforeRelease = (".*");'),
    "a request's level": ("base/core/level_headers.h", r'kNewestLevelHeader = (".*");'),
    "a refusal's level": ("base/core/level_headers.h", r'kClusterLevelHeader = (".*");'),
}


def compile_protos(source=SOURCE):
    protos = sorted(str(file.relative_to(source)) for file in source.rglob("*.proto"))
    with tempfile.NamedTemporaryFile() as out:
        subprocess.run(["protoc", "--include_source_info", "--experimental_allow_proto3_optional",
                        f"--descriptor_set_out={out.name}", *protos], cwd=source, check=True)
        return descriptor_pb2.FileDescriptorSet.FromString(out.read()).file


def fields_of(files):
    """By "package.Message.number": [name, type, level]. A reserved number has None for the rest."""
    found = {}
    for file in files:
        notes = {tuple(place.path): place.trailing_comments
                 for place in file.source_code_info.location}

        def level(path):
            return int((re.findall(r"since level (\d+)", notes.get(path, "")) or [1])[0])

        def add_enum(scope, enum, path):
            for index, value in enumerate(enum.value):
                found[f"{scope}.{enum.name}.{value.number}"] = [
                    value.name, "value", level((*path, 2, index))]

        def add_message(scope, message, path):
            name = f"{scope}.{message.name}"
            for index, field in enumerate(message.field):
                kind = [field.Label.Name(field.label), field.Type.Name(field.type), field.type_name]
                if field.HasField("oneof_index"):
                    kind.append("PRESENCE" if field.proto3_optional else "ONE_OF")
                words = re.sub(r"LABEL_OPTIONAL|LABEL_|TYPE_", "", " ".join(kind)).split()
                found[f"{name}.{field.number}"] = [
                    field.name, " ".join(words), level((*path, 2, index))]
            for numbers in message.reserved_range:
                found.update({f"{name}.{n}": [None] * 3 for n in range(numbers.start, numbers.end)})
            for index, inner in enumerate(message.nested_type):
                add_message(name, inner, (*path, 3, index))
            for index, enum in enumerate(message.enum_type):
                add_enum(name, enum, (*path, 4, index))

        for index, message in enumerate(file.message_type):
            add_message(file.package, message, (4, index))
        for index, enum in enumerate(file.enum_type):
            add_enum(file.package, enum, (5, index))
    return found


def read_formats(source=SOURCE):
    constants = {name: " ".join(re.findall(pattern, (source / file).read_text()))
                 for name, (file, pattern) in FROZEN.items()}
    return {"constants": constants, "fields": fields_of(compile_protos(source))}


def breaches(ledger, now, released_level):
    """How `now` would set a program against the data or the nodes of the release before it."""
    found = [f"{name} is frozen at {value}" for name, value in ledger["constants"].items()
             if now["constants"].get(name) != value]
    numbers = {(key.rpartition(".")[0], field[0]): key for key, field in ledger["fields"].items()}
    for key, (name, kind, level) in ledger["fields"].items():
        if level is not None and level > released_level and level > 1:
            continue  # no release has it, so it may yet change
        if key not in now["fields"]:
            found.append(f"{key} ({name}) is gone, and its number is not reserved")
        elif now["fields"][key][0] is not None and now["fields"][key][1:] != [kind, level]:
            found.append(f"{key} ({name}) was {kind} of level {level}")
    for key, (name, _, level) in now["fields"].items():
        if name is None:
            continue
        if (before := numbers.get((key.rpartition(".")[0], name), key)) != key:
            found.append(f"{key} ({name}) was numbered {before}")
        is_for_boxes = key.startswith(BOXES) and not key.startswith(LINKS)
        if key not in ledger["fields"] and level <= released_level and not is_for_boxes:
            found.append(f"{key} ({name}) is new, so it needs a level above {released_level}")
    return found


class Reader:
    """Tells the highest level of anything in a message."""

    def __init__(self):
        files = compile_protos()
        self.fields = fields_of(files)
        self.pool = descriptor_pool.DescriptorPool()
        for file in files:
            self.pool.Add(file)
        self.factory = message_factory.MessageFactory(self.pool)

    def level_of(self, type_name, data):
        kind = self.factory.GetPrototype(self.pool.FindMessageTypeByName(type_name))
        message = kind.FromString(data)
        size = message.ByteSize()
        message.DiscardUnknownFields()
        assert message.ByteSize() == size, f"{type_name} has a field that no .proto names"
        return max(self.levels_in(message), default=1)

    def levels_in(self, message):
        for field, value in message.ListFields():
            yield self.fields[f"{message.DESCRIPTOR.full_name}.{field.number}"][2]
            for each in value if field.label == FieldDescriptor.LABEL_REPEATED else [value]:
                if field.enum_type:
                    yield self.fields[f"{field.enum_type.full_name}.{each}"][2]
                elif field.message_type and hasattr(each, "ListFields"):  # a map gives its keys
                    yield from self.levels_in(each)


def write_ledger(file: Path):
    """What it has already stays, so this cannot hide a change."""
    ledger = json.loads(file.read_text())
    now = read_formats()
    parts = [f'"released_level": {ledger["released_level"]}']
    for part in "constants", "fields":
        merged = {**now[part], **ledger[part]}
        lines = ",\n".join(f"{json.dumps(key)}: {json.dumps(merged[key])}" for key in merged)
        parts.append(f'"{part}": {{\n{lines}\n}}')
    file.write_text("{\n" + ",\n".join(parts) + "\n}\n")


if __name__ == "__main__":
    write_ledger(LEDGER)
