package io.headwater.workload;

/**
 * A member of a document, with its name encoded in advance.
 *
 * @param number the field number in the binary format, unique within its object
 * @param jsonPrefix the quoted name and a colon
 */
record Field(int number, byte[] name, byte[] jsonPrefix) {
  /** An array element or the document's root, neither of which has a name. */
  static final Field UNNAMED = new Field(0, new byte[0], new byte[0]);

  Field(int number, String name) {
    this(number, OutputBuffer.encodeAscii(name), OutputBuffer.encodeAscii('"' + name + "\":"));
  }

  /** Returns one field for each space-separated name, numbered from 1. */
  static Field[] createFields(String names) {
    String[] splitNames = names.split(" ", -1);
    Field[] fields = new Field[splitNames.length];
    for (int index = 0; index < fields.length; index++) {
      fields[index] = new Field(index + 1, splitNames[index]);
    }
    return fields;
  }

  boolean isUnnamed() {
    return number == 0;
  }
}
