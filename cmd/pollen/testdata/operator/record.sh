#!/bin/bash
# Writes VERSION.tar.gz beside this script: an operator directory in which a released program has run every command that it has.
# Usage: unshare -rn ./record.sh VERSION POLLEN_BINARY
set -euo pipefail
pollen=$(realpath "$2") archive=$(realpath "$(dirname "$0")")/$1.tar.gz
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$work_directory"
has_command() { "$pollen" --help | grep -q "^  $1 "; }

mkdir source day
echo "first cut" >source/film.txt
echo notes >source/notes.txt
printf '%s\n' name,email "Ada One,a@example.org" "Ben Two,b@example.org" "Cy Three,c@example.org" "Di Four,d@example.org" "Ed Five,e@example.org" >members.csv
"$pollen" init operator --name 'Porthaven Film Week' --budget 2MB/s
"$pollen" invite operator members.csv >invitations.csv
"$pollen" invite operator --count 1 >/dev/null
"$pollen" revoke operator e@example.org
"$pollen" publish operator /proc/self/cwd/source --deadline 87600h
echo "second cut" >source/film.txt
"$pollen" publish operator /proc/self/cwd/source --deadline 87600h
if has_command replace; then
	"$pollen" assist operator a@example.org
	"$pollen" replace operator b@example.org >/dev/null
	"$pollen" replace operator b@example.org >replacement.txt
fi
if has_command takedown; then
	"$pollen" group operator a@example.org --name jury
	"$pollen" add-device operator a@example.org >device.txt
	"$pollen" address operator c@example.org new@example.org
	"$pollen" address operator d@example.org --erase
	"$pollen" key issue operator b.example.org keys
	echo premiere >day/premiere.txt
	echo short >day/short.txt
	"$pollen" publish operator /proc/self/cwd/day --pack Day --group jury --embargo premiere.txt --deadline 87600h
	"$pollen" takedown operator notes.txt --yes
	"$pollen" takedown operator Day/short.txt --at 87000h --yes
	rm -r keys
fi
tar --sort=name --owner=0 --group=0 -czf "$archive" .
