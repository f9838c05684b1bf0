# shellcheck shell=bash
# Functions that locate the build tools. Sourced by bin/headwater, scripts/test and .ci/run.

readonly REQUIRED_JAVA_VERSION=25

# The program that a Java installation must have. A release archive needs no compiler.
JDK_PROGRAM=javac

# Netty, RocksDB and zstd load native libraries, and Netty uses sun.misc.Unsafe.
readonly NATIVE_OPTIONS=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)

# Minimal startup time. -Xlog:disable keeps class data archive warnings out of standard output.
# By default the JVM waits 300 ms at exit for the HTTP client's selector thread.
readonly SHORT_COMMAND_OPTIONS=("${NATIVE_OPTIONS[@]}" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC
  -XX:-UsePerfData -Xlog:disable -XX:UserThreadWaitAttemptsAtExit=0)

# is_required_jdk(directory: path) -> status
# Reads the JDK's release file, because starting `java -version` takes tens of milliseconds.
is_required_jdk() {
  local line
  [[ -x $1/bin/$JDK_PROGRAM && -r $1/release ]] || return 1
  while IFS= read -r line; do
    [[ $line == JAVA_VERSION=\"$REQUIRED_JAVA_VERSION[.\"-]* ]] && return 0
  done <"$1/release"
  return 1
}

# find_jdk() -> status
# Exports JAVA_HOME. Tries JAVA_HOME, then PATH, then the usual installation directories.
find_jdk() {
  local candidate program path_jdk=
  is_required_jdk "${JAVA_HOME:-}" && export JAVA_HOME && return 0
  if program=$(command -v "$JDK_PROGRAM"); then
    program=$(readlink -f "$program")
    path_jdk=${program%/bin/*}
  fi
  for candidate in "$path_jdk" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_required_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

# require_jdk() -> exits with status 1 if there is no suitable JDK
require_jdk() {
  find_jdk && return 0
  cat >&2 <<MESSAGE
error: JDK $REQUIRED_JAVA_VERSION was not found in JAVA_HOME, PATH or the usual installation directories.
Install it with one of these commands, or set JAVA_HOME to an existing installation:
  sudo apt install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless
  sudo dnf install java-$REQUIRED_JAVA_VERSION-openjdk-devel
  brew install openjdk@$REQUIRED_JAVA_VERSION
MESSAGE
  exit 1
}

# require_maven() -> exits with status 1 if mvn is not on PATH
require_maven() {
  command -v mvn >/dev/null && return 0
  echo "error: mvn was not found on PATH. Install Maven 3.8 or later, for example with: sudo apt install maven" >&2
  exit 1
}

# set_release_class_path(root: path) -> sets RELEASE_CLASS_PATH
# A class data archive needs the same order of jars on every file system, which `lib/*` lacks.
set_release_class_path() {
  local LC_ALL=C IFS=:
  local jars=("$1"/lib/*.jar)
  RELEASE_CLASS_PATH=${jars[*]}
}

# is_build_current(root: path) -> status
# Sets BUILD_DIRECTORY to the latest build, and succeeds if no source is newer than it. Directories
# are compared too, which detects deleted files.
is_build_current() {
  local name
  [[ -r $1/.build/current ]] && read -r name <"$1/.build/current" || return 1
  BUILD_DIRECTORY=$1/.build/$name
  [[ -e $BUILD_DIRECTORY/timestamp && -z $(find "$1/pom.xml" "$1/.mvn" "$1"/*/pom.xml "$1"/*/src/main \
    -newer "$BUILD_DIRECTORY/timestamp" -print -quit) ]]
}
