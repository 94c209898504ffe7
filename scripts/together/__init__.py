"""The parts of exercise_together.py and exercise_upgrade.py."""
