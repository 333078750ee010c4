# shellcheck shell=bash
# Bash completion. The commands and options come from the help text of the installed binary.

_rackfs_list_words() {
  "$@" --help 2>/dev/null | sed -nE 's/^  (-[a-zA-Z],)?([a-z-][a-z0-9-]*)( .*)?$/\2/p'
}

_rackfs_complete() {
  local command=("$1") current_word=${COMP_WORDS[COMP_CWORD]} word candidates
  candidates=$(_rackfs_list_words "${command[@]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word != -* ]] && grep --quiet --line-regexp --fixed-strings -- "$word" <<<"$candidates"; then
      command+=("$word")
      candidates=$(_rackfs_list_words "${command[@]}")
    fi
  done
  # Without a match, Bash completes file names.
  [[ $current_word == -* ]] || candidates=$(grep --invert-match '^-' <<<"$candidates")
  [[ ${COMP_WORDS[COMP_CWORD - 1]} != --config ]] || candidates=
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current_word")
}

complete -o default -F _rackfs_complete rackfs
