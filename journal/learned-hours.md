# Learning members' hours
