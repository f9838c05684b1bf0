package io.headwater.workload;

/** Writes JSON without white space. */
final class JsonDocumentWriter extends DocumentWriter {
  private boolean commaRequired;

  @Override
  void beginObject(Field field) {
    beginContainer(field, '{');
  }

  @Override
  void endObject() {
    endContainer('}');
  }

  @Override
  void beginArray(Field field) {
    beginContainer(field, '[');
  }

  @Override
  void endArray() {
    endContainer(']');
  }

  @Override
  void beginString(Field field) {
    beginMember(field);
    output.appendByte('"');
  }

  @Override
  void endString() {
    output.appendByte('"');
  }

  @Override
  void writeNumber(Field field, long number) {
    beginMember(field);
    output.appendDecimal(number);
  }

  @Override
  void writeBoolean(Field field, boolean value) {
    beginMember(field);
    appendBooleanText(value);
  }

  @Override
  byte[] takeDocument() {
    commaRequired = false;
    return super.takeDocument();
  }

  private void beginContainer(Field field, char bracket) {
    beginMember(field);
    output.appendByte(bracket);
    commaRequired = false;
  }

  private void endContainer(char bracket) {
    output.appendByte(bracket);
    commaRequired = true;
  }

  private void beginMember(Field field) {
    if (commaRequired) {
      output.appendByte(',');
    }
    output.appendBytes(field.jsonPrefix());
    commaRequired = true;
  }
}
