# Prints "  CLASS.METHOD: REASON" for each skipped test in Surefire's XML reports.

# get_attribute(name: string) -> string: the attribute's value on the current line, or "".
function get_attribute(name) {
  if (!match($0, " " name "=\"[^\"]*\"")) return ""
  return substr($0, RSTART + length(name) + 3, RLENGTH - length(name) - 4)
}

/^ *<testcase / { test_name = get_attribute("classname") "." get_attribute("name") }

/^ *<skipped/ {
  reason = get_attribute("message")
  # A failed assumption has its message in the element's text, after the exception's class name.
  if (reason == "" && match($0, /Exception: [^<]*/)) reason = substr($0, RSTART + 11, RLENGTH - 11)
  print "  " test_name ": " reason
}
