package io.headwater.workload;

/**
 * Writes one line for each scalar, such as {@code heroes.2.level=17}. Removing the first element of
 * an array renumbers the others, so one change can touch many lines.
 */
final class TextDocumentWriter extends DocumentWriter {
  private final OutputBuffer path = new OutputBuffer();
  private final int[] parentPathLengths = new int[MAX_DEPTH];
  private final int[] elementCounts = new int[MAX_DEPTH];
  private int depth;

  @Override
  void beginObject(Field field) {
    parentPathLengths[depth] = path.getLength();
    if (depth > 0) {
      appendName(path, field);
      path.appendByte('.');
    }
    elementCounts[depth++] = 0;
  }

  @Override
  void endObject() {
    path.truncateTo(parentPathLengths[--depth]);
  }

  @Override
  void beginArray(Field field) {
    beginObject(field);
  }

  @Override
  void endArray() {
    endObject();
  }

  @Override
  void beginString(Field field) {
    output.appendBuffer(path);
    appendName(output, field);
    output.appendByte('=');
  }

  @Override
  void endString() {
    output.appendByte('\n');
  }

  @Override
  void writeNumber(Field field, long number) {
    beginString(field);
    output.appendDecimal(number);
    endString();
  }

  @Override
  void writeBoolean(Field field, boolean value) {
    beginString(field);
    appendBooleanText(value);
    endString();
  }

  private void appendName(OutputBuffer target, Field field) {
    if (field.isUnnamed()) {
      target.appendDecimal(elementCounts[depth - 1]++);
    } else {
      target.appendBytes(field.name());
    }
  }
}
