# shellcheck shell=bash
# Builds a module of this checkout for a script that runs it.

# shellcheck source=scripts/find-jdk.sh
source "${BASH_SOURCE[0]%/*}/find-jdk.sh"

# ensure_viewq_built ROOT: builds what ./viewq runs, which is the product and the lab.
ensure_viewq_built() {
  ensure_built "$1" cli lab
}

# ensure_built ROOT MODULE [LAST]: leaves its jars in MODULE/target/lib, building only if a source
# has changed. LAST is a later module that adds its own there.
ensure_built() {
  local root=$1 module=$2 last=${3:-$2}
  if ! is_current "$root" "$module"; then
    mkdir -p "$root/$module/target"
    (flock 9 && { is_current "$root" "$module" || build "$root" "$module" "$last"; }) \
      9>"$root/$module/target/built.lock"
  fi
}

is_current() {
  local root=$1 stamp=$1/$2/target/built
  [[ -f $stamp && -z $(find "$root"/pom.xml "$root"/*/pom.xml "$root"/*/src/main -newer "$stamp" -print -quit) ]]
}

build() {
  local root=$1 target=$1/$2/target last=$3 jdk
  if ! command -v mvn >/dev/null; then
    echo "viewq: building needs Maven 3.8.7 or later. Install it, such as with 'apt install maven'." >&2
    exit 1
  fi
  jdk=$(find_jdk)
  echo "viewq: building; the first time takes a minute or two" >&2
  rm -rf "${target:?}/lib"
  touch "$target/built.started"
  # Two threads that fetch the same jar can leave an empty one in Maven's repository.
  MAVEN_OPTS="${MAVEN_OPTS:-} --sun-misc-unsafe-memory-access=allow -Djansi.noreset=true" \
    JAVA_HOME=$jdk mvn --quiet --batch-mode --file "$root/pom.xml" --projects "$last" --also-make \
    --threads 1 -Dquick -DnoArchive -Dmaven.test.skip package </dev/null >&2
  mv "$target/built.started" "$target/built"
}
