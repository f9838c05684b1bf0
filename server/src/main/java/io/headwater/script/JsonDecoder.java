package io.headwater.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;

/** {@code cjson.decode}, with the default settings and the error messages of Lua CJSON. */
final class JsonDecoder {
  /** The names appear in error messages. Reading a scalar token pushes its value. */
  private enum Token {
    T_OBJ_BEGIN,
    T_OBJ_END,
    T_ARR_BEGIN,
    T_ARR_END,
    T_COLON,
    T_COMMA,
    T_STRING,
    T_NUMBER,
    T_BOOLEAN,
    T_NULL,
    T_END,
    T_ERROR
  }

  private static final int MAX_EXACT_DIGITS = 15;
  private static final int UNICODE_ESCAPE_BYTES = 6;

  private final Execution execution;
  private final LuaStack stack;
  private final StringInput input;
  private final StringOutput string = new StringOutput();
  private int offset;
  private int tokenOffset;
  private String tokenError = "";

  private JsonDecoder(Execution execution, LuaStack stack) {
    this.execution = execution;
    this.stack = stack;
    input = new StringInput(stack.getString(1));
  }

  static int decodeArgument(Execution execution, LuaStack stack) {
    JsonEncoder.requireOneArgument(stack);
    JsonDecoder decoder = new JsonDecoder(execution, stack);
    decoder.finishValue(decoder.readToken(), 0);
    decoder.requireToken(decoder.readToken(), Token.T_END, "the end");
    return 1;
  }

  private void finishValue(Token token, int depth) {
    switch (token) {
      case T_STRING, T_NUMBER, T_BOOLEAN, T_NULL -> execution.checkAbort();
      case T_OBJ_BEGIN -> pushTable(Token.T_OBJ_END, "comma or object end", depth + 1);
      case T_ARR_BEGIN -> pushTable(Token.T_ARR_END, "comma or array end", depth + 1);
      default -> throw createError(token, "value");
    }
  }

  private void pushTable(Token endToken, String separatorDescription, int depth) {
    if (depth > Execution.MAX_NESTING_DEPTH) {
      throw new LuaException(
          "Found too many nested data structures (" + depth + ") at character " + offset);
    }
    execution.startValue(stack);
    stack.pushTable(0);
    Token token = readToken();
    for (int index = 1; token != endToken; index++) {
      if (index > 1) {
        requireToken(token, Token.T_COMMA, separatorDescription);
        token = readToken();
      }
      if (endToken == Token.T_ARR_END) {
        finishValue(token, depth);
        stack.setElement(-2, index);
      } else {
        requireToken(token, Token.T_STRING, "object key string");
        requireToken(readToken(), Token.T_COLON, "colon");
        finishValue(readToken(), depth);
        stack.setEntry();
      }
      token = readToken();
    }
  }

  private Token readToken() {
    while (" \t\r\n".indexOf(input.getByte(offset)) >= 0) {
      offset++;
    }
    tokenOffset = offset;
    return switch (input.getByte(offset++)) {
      case StringInput.END -> Token.T_END;
      case '{' -> Token.T_OBJ_BEGIN;
      case '}' -> Token.T_OBJ_END;
      case '[' -> Token.T_ARR_BEGIN;
      case ']' -> Token.T_ARR_END;
      case ':' -> Token.T_COLON;
      case ',' -> Token.T_COMMA;
      case '"' -> readString();
      default -> readLiteral();
    };
  }

  private Token readLiteral() {
    if (skipKeyword("null")) {
      stack.pushJsonNull();
      return Token.T_NULL;
    }
    if (skipKeyword("true") || skipKeyword("false")) {
      stack.pushBoolean(input.getByte(tokenOffset) == 't');
      return Token.T_BOOLEAN;
    }
    return readNumber();
  }

  private boolean skipKeyword(String keyword) {
    for (int index = 0; index < keyword.length(); index++) {
      if (input.getByte(tokenOffset + index) != keyword.charAt(index)) {
        return false;
      }
    }
    offset = tokenOffset + keyword.length();
    return true;
  }

  /** Like CJSON, accepts whatever {@code strtod} does. */
  private Token readNumber() {
    long integer = 0;
    boolean onlyDigits = true;
    for (offset = tokenOffset; isNumberCharacter(input.getByte(offset)); offset++) {
      onlyDigits &= Character.isDigit(input.getByte(offset));
      integer = 10 * integer + input.getByte(offset) - '0';
    }
    double value = (double) integer;
    if (!onlyDigits || offset == tokenOffset || offset - tokenOffset > MAX_EXACT_DIGITS) {
      stack.pushString(input.getRange(tokenOffset, offset));
      if (!stack.isNumber(-1)) {
        int first = input.getByte(tokenOffset);
        boolean numeric = first == '-' || Character.isDigit(first);
        return rejectToken(tokenOffset, numeric ? "invalid number" : "invalid token");
      }
      value = stack.getNumber(-1);
      stack.popValues(1);
    }
    stack.pushNumber(value);
    return Token.T_NUMBER;
  }

  private static boolean isNumberCharacter(int character) {
    return Character.isLetterOrDigit(character) || "+-.".indexOf(character) >= 0;
  }

  private Token readString() {
    for (int next = input.getByte(offset); next != '"'; next = input.getByte(offset)) {
      if (next <= 0) {
        return rejectToken(offset, "unexpected end of string");
      } else if (next != '\\') {
        string.writeByte(next);
        offset++;
      } else if (input.getByte(offset + 1) != 'u') {
        int escapeIndex = JsonEncoder.ESCAPE_LETTERS.indexOf(input.getByte(offset + 1));
        if (escapeIndex < 0) {
          return rejectToken(offset, "invalid escape code");
        }
        string.writeByte(JsonEncoder.ESCAPED_CHARACTERS.charAt(escapeIndex));
        offset += 2;
      } else if (!tryReadCodePoint()) {
        return rejectToken(offset, "invalid unicode escape code");
      }
    }
    offset++;
    string.pushResult(stack);
    return Token.T_STRING;
  }

  private boolean tryReadCodePoint() {
    int codePoint = parseCodeUnit(offset);
    if (codePoint >= 0 && Character.isSurrogate((char) codePoint)) {
      char high = (char) codePoint;
      char low = (char) parseCodeUnit(offset + UNICODE_ESCAPE_BYTES);
      codePoint = Character.isSurrogatePair(high, low) ? Character.toCodePoint(high, low) : -1;
    }
    if (codePoint >= 0) {
      string.writeString(MemorySegment.ofArray(Character.toString(codePoint).getBytes(UTF_8)));
      offset += UNICODE_ESCAPE_BYTES * Character.charCount(codePoint);
    }
    return codePoint >= 0;
  }

  /** Returns the value of the Unicode escape at {@code escapeOffset}, or a negative number. */
  private int parseCodeUnit(int escapeOffset) {
    boolean escape = input.getByte(escapeOffset) == '\\' && input.getByte(escapeOffset + 1) == 'u';
    int codeUnit = escape ? 0 : -1;
    for (int index = 2; index < UNICODE_ESCAPE_BYTES; index++) {
      codeUnit = (codeUnit << 4) | Character.digit(input.getByte(escapeOffset + index), 16);
    }
    return codeUnit;
  }

  private Token rejectToken(int errorOffset, String description) {
    tokenOffset = errorOffset;
    tokenError = description;
    return Token.T_ERROR;
  }

  private void requireToken(Token token, Token expectedToken, String expectedDescription) {
    if (token != expectedToken) {
      throw createError(token, expectedDescription);
    }
  }

  private LuaException createError(Token token, String expectedDescription) {
    return new LuaException(
        "Expected %s but found %s at character %s"
            .formatted(
                expectedDescription, token == Token.T_ERROR ? tokenError : token, tokenOffset + 1));
  }
}
