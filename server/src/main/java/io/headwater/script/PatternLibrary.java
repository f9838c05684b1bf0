package io.headwater.script;

import java.util.List;

/** The functions of the {@code string} library that take a pattern. */
final class PatternLibrary {
  static final List<HostFunction> FUNCTIONS =
      List.of(
          new HostFunction("string", "find", PatternLibrary::findPattern),
          new HostFunction("string", "match", PatternLibrary::matchPattern),
          new HostFunction("string", "gsub", PatternLibrary::replaceMatches),
          new HostFunction("host", "find_next", PatternLibrary::findNextMatch));

  private static final String SPECIAL_CHARACTERS = "^$*+?.([%-";

  private PatternLibrary() {}

  private static int findPattern(Execution execution, LuaStack stack) {
    PatternMatcher matcher = new PatternMatcher(execution, stack);
    int offset = getStartOffset(stack, matcher.subject.length());
    boolean plain = stack.getBoolean(4) || isPlainText(matcher.pattern);
    if (!(plain ? matcher.findText(offset) : matcher.findMatch(offset, matcher.hasAnchor()))) {
      stack.pushNil();
      return 1;
    }
    stack.pushNumber(matcher.matchStart + 1);
    stack.pushNumber(matcher.matchEnd);
    return matcher.captureCount == 0 ? 2 : 2 + pushCaptures(stack, matcher);
  }

  private static int matchPattern(Execution execution, LuaStack stack) {
    PatternMatcher matcher = new PatternMatcher(execution, stack);
    if (matcher.findMatch(getStartOffset(stack, matcher.subject.length()), matcher.hasAnchor())) {
      return pushCaptures(stack, matcher);
    }
    stack.pushNil();
    return 1;
  }

  /** One step of {@code gmatch}: returns the offset for the next step, and the captures. */
  private static int findNextMatch(Execution execution, LuaStack stack) {
    PatternMatcher matcher = new PatternMatcher(execution, stack);
    if (!matcher.findMatch((int) stack.getNumber(3), false)) {
      return 0;
    }
    stack.pushNumber(getNextOffset(matcher));
    return 1 + pushCaptures(stack, matcher);
  }

  private static int replaceMatches(Execution execution, LuaStack stack) {
    PatternMatcher matcher = new PatternMatcher(execution, stack);
    boolean hasTemplate = stack.getType(3).isConvertibleToString();
    if (!hasTemplate && stack.getType(3) != LuaType.FUNCTION) {
      throw new LuaException(3, "string/function/table expected");
    }
    boolean anchored = matcher.hasAnchor();
    long maxCount =
        Math.min(stack.getOptionalInteger(4, Long.MAX_VALUE), anchored ? 1 : Long.MAX_VALUE);
    StringOutput output = new StringOutput();
    int matchCount = 0;
    int copiedOffset = 0;
    for (int offset = 0;
        matchCount < maxCount && matcher.findMatch(offset, anchored);
        offset = getNextOffset(matcher)) {
      output.writeString(matcher.subject.getRange(copiedOffset, matcher.matchStart));
      copiedOffset = matcher.matchEnd;
      if (hasTemplate) {
        expandTemplate(stack, matcher, output);
      } else if (!tryWriteCallbackResult(execution, stack, matcher, output)) {
        copiedOffset = matcher.matchStart;
      }
      matchCount++;
    }
    output.writeString(matcher.subject.getRange(copiedOffset, matcher.subject.length()));
    output.pushResult(stack);
    stack.pushNumber(matchCount);
    return 2;
  }

  private static void expandTemplate(LuaStack stack, PatternMatcher matcher, StringOutput output) {
    StringInput template = new StringInput(stack.getString(3));
    int offset = 0;
    while (offset < template.length()) {
      boolean escaped = template.getByte(offset) == '%';
      offset += escaped ? 2 : 1;
      int character = Math.max(0, template.getByte(offset - 1));
      if (!escaped || !Character.isDigit(character)) {
        output.writeByte(character);
      } else if (character == '0') {
        output.writeString(matcher.subject.getRange(matcher.matchStart, matcher.matchEnd));
      } else {
        matcher.pushCapture(stack, character - '1');
        output.writeString(stack.getString(-1));
        stack.popValues(1);
      }
    }
  }

  /** Calls the replacement function, and returns false if it keeps the match. */
  private static boolean tryWriteCallbackResult(
      Execution execution, LuaStack stack, PatternMatcher matcher, StringOutput output) {
    stack.pushCopy(3);
    if (!execution.interpreter.tryCall(pushCaptures(stack, matcher), 1)) {
      throw new LuaException();
    }
    boolean replaced = stack.getBoolean(-1);
    if (replaced) {
      LuaType type = stack.getType(-1);
      if (!type.isConvertibleToString()) {
        throw new LuaException("invalid replacement value (a " + type.displayName + ")");
      }
      output.writeString(stack.getString(-1));
    }
    stack.popValues(1);
    return replaced;
  }

  private static int pushCaptures(LuaStack stack, PatternMatcher matcher) {
    int resultCount = Math.max(1, matcher.captureCount);
    stack.reserveSlots(resultCount);
    for (int index = 0; index < resultCount; index++) {
      matcher.pushCapture(stack, index);
    }
    return resultCount;
  }

  private static int getNextOffset(PatternMatcher matcher) {
    return Math.max(matcher.matchEnd, matcher.matchStart + 1);
  }

  private static int getStartOffset(LuaStack stack, int subjectLength) {
    long position = stack.getOptionalInteger(3, 1);
    return Math.clamp(position < 0 ? subjectLength + position : position - 1, 0, subjectLength);
  }

  private static boolean isPlainText(StringInput pattern) {
    for (int offset = 0; offset < pattern.length(); offset++) {
      if (SPECIAL_CHARACTERS.indexOf(pattern.getByte(offset)) >= 0) {
        return false;
      }
    }
    return true;
  }
}
