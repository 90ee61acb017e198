# shellcheck shell=bash

# Prints the home of a JDK 25: JAVA_HOME, the one on PATH, or one in a usual place.
# With the argument java, a runtime without a compiler will do.
# shellcheck disable=SC2120 # The argument is optional.
find_jdk() {
  local home on_path
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $home/bin/${1:-javac} ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      echo "$home"
      return
    fi
  done
  echo "viewq needs JDK 25 and found none. Install one, such as Temurin 25 from https://adoptium.net," \
    "under /usr/lib/jvm, or set JAVA_HOME to it." >&2
  return 1
}
