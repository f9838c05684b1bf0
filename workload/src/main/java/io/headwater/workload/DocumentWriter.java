package io.headwater.workload;

import static io.headwater.workload.Hashing.computeHash;
import static io.headwater.workload.Hashing.reduceHash;
import static io.headwater.workload.Hashing.selectElement;

/** Serializes a tree of objects, arrays and scalars. Each subclass is one value format. */
abstract class DocumentWriter {
  static final int MAX_DEPTH = 8;

  private static final byte[] TRUE = OutputBuffer.encodeAscii("true");
  private static final byte[] FALSE = OutputBuffer.encodeAscii("false");
  private static final byte[][] SYLLABLES =
      OutputBuffer.encodeWords(
          "dark shadow wolf fire ice storm nova ka ri zu mo lex tor vin ghost pixel ninja blade luna"
              + " rex sky neo ash jin kai mira zed frost iron fox cat pro lord mad tiny big red"
              + " blue ace viper echo raven zen yuki max sam leo ana bot sniper king queen toxic"
              + " happy salty turbo el da shi ro gg xx the mr");

  final OutputBuffer output = new OutputBuffer();

  abstract void beginObject(Field field);

  abstract void endObject();

  abstract void beginArray(Field field);

  abstract void endArray();

  /** Starts a string whose contents the caller appends to {@link #output}. */
  abstract void beginString(Field field);

  abstract void endString();

  abstract void writeNumber(Field field, long number);

  abstract void writeBoolean(Field field, boolean value);

  /** Returns the document whose root object has ended, and prepares for the next. */
  byte[] takeDocument() {
    return output.takeBytes();
  }

  /** Writes the lowest {@code byteCount} bytes of {@code bits} as an opaque identifier. */
  void writeIdentifier(Field field, long bits, int byteCount) {
    beginString(field);
    output.appendHex(bits, 2 * byteCount);
    endString();
  }

  /** Appends a version 4 UUID with 122 bits from {@code high} and {@code low}. */
  void appendUuid(long high, long low) {
    output.appendHex(high >>> 32, 8);
    output.appendByte('-');
    output.appendHex(high >>> 16, 4);
    output.appendByte('-');
    output.appendByte('4');
    output.appendHex(high, 3);
    output.appendByte('-');
    output.appendHex(0x8000 | (low >>> 50), 4);
    output.appendByte('-');
    output.appendHex(low, 12);
  }

  final void appendBooleanText(boolean value) {
    output.appendBytes(value ? TRUE : FALSE);
  }

  final void writeUuid(Field field, long hash) {
    beginString(field);
    appendUuid(computeHash(hash, -101), computeHash(hash, -102));
    endString();
  }

  final void writeText(Field field, byte[] text) {
    beginString(field);
    output.appendBytes(text);
    endString();
  }

  /** Writes a string such as {@code map_17}. */
  final void writeLabel(Field field, byte[] prefix, long number) {
    beginString(field);
    output.appendBytes(prefix);
    output.appendDecimal(number);
    endString();
  }

  final void writePlayerName(Field field, long playerHash) {
    beginString(field);
    long nameHash = computeHash(playerHash, -103);
    int start = output.getLength();
    for (int index = 0; index < 2 + (nameHash & 1); index++) {
      output.appendBytes(selectElement(SYLLABLES, computeHash(nameHash, index)));
    }
    if ((nameHash & 2) != 0) {
      output.capitalizeLetter(start);
    }
    if ((nameHash & 12) != 0) {
      output.appendDecimal(reduceHash(nameHash, 10_000));
    }
    endString();
  }
}
