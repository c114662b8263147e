# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME for a JDK 25 or newer, or exits with instructions.

is_supported_jdk() {
  local major_version
  major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
  [[ -x $1/bin/java && ${major_version:-0} -ge 25 ]]
}

find_jdk() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  echo "kavra: no JDK 25 or newer was found in JAVA_HOME, PATH or the usual install directories." >&2
  echo "Install one, for example from https://adoptium.net, and set JAVA_HOME to it." >&2
  return 1
}

JAVA_HOME=$(find_jdk) || exit 1
export JAVA_HOME
