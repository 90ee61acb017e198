# shellcheck shell=bash

# Puts the tools of acceptance/environment.yml first on PATH, and installs them if they have changed.
use_python_tools() {
  local root tools=${XDG_CACHE_HOME:-$HOME/.cache}/viewq/python-tools
  root=$(readlink -f "${BASH_SOURCE[0]%/*}/..")
  if ! cmp -s "$root/acceptance/environment.yml" "$tools/environment.yml"; then
    rm -rf "$tools"
    micromamba create --yes --quiet --prefix "$tools" --file "$root/acceptance/environment.yml"
    cp "$root/acceptance/environment.yml" "$tools"
  fi
  export PATH=$tools/bin:$PATH PYTHONPATH=$root/python
}
